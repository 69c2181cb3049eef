# Writes that do not wait for the slowest node

In 0.1.0 every stripe needed every live node. One disk of five at 20 MiB/s made a burst of 400 sites take 534 s instead of 56.

## Designs

| Design | A write |
|---|---|
| Wait (0.1.0) | Uses all live nodes, and leaves a node out only after a request of 20 s |
| Hedge | Uses all live nodes. When one reply is far later than the others, it starts again without that node. |
| Spare piece (`experiments/spare_piece.patch`) | Uses one data shard fewer, goes to all nodes, and is acknowledged on the first `k + f` |
| Lag (chosen) | Leaves a node out while it owes an overdue reply, hedges as above, and marks a node that mostly lags as slow |

`benchmarks/storage/blob_store.py serve` and `load`: five 8-core machines, TLS, and 480 uploads of 5.3 MB at once to the four healthy nodes.
Each figure is the time of one burst in seconds, as the slowest of four client machines saw it. The designs alternated.

| Node 4 | Wait | Hedge | Spare piece | Lag |
|---|---|---|---|---|
| Healthy | 8.0, 5.8, 5.8, 7.7 | 7.8 | 7.3, 5.9, 6.5 | 5.3, 5.7, 6.6 |
| Disk at 15 MiB/s | 54.7 | 14.4 | 12.4, 7.9, 8.5, 8.2, 7.3 | 9.2, 10.8, 8.0 |
| Link at 120 Mbit/s | 29.4 | 10.9 | over 16, 10.7, 8.2 | 9.5, 7.6, 7.2 |
| Payloads to recode when healthy | 0% | 2% | 100% | 6% to 11% |

The spare piece and the lag rule are equally fast within the noise. The spare piece loses on cost: every payload of a healthy pool is
written at 2.5 times its size instead of 1.67, and every node later reads it again to recode it. Hedging alone writes every payload
twice while a node is slow.

The outliers above 10 s, and two bursts that did not end within 16 s (one for each of the two faster designs), each came from one
client machine while the other three ended after 7 to 9 s. We suspect TCP's backoff on that machine, and did not confirm it.

## Why not compare rates

The first plan was to leave a node out when its latency exceeds a multiple of the median. With a bounded window, the whole queue forms at
the slowest node even if it is only 5% slower, so any such ratio fires under saturation. Leaving it out entirely would then cost the
other four 50% more writes. Leaving it out only while it is overdue gives it the share that it can take, and the cost follows its deficit.

## What else we tried

| Change | Result |
|---|---|
| A lag limit of 0.3 s plus three times the majority's time, to get fewer degraded writes in a healthy pool | 5%, 9% and 15% degraded, in 5.8 to 6.9 s: no gain. The machines differ enough that one really lags. |
| Any number of lagging nodes left out (the table's version) | With one slow disk, 11% to 18% of the payloads had a full copy on node 0, because a second node lagged briefly. |
| At most one lagging node left out | 7.5, 10.1 and over 16 s; 6% to 33% full copies. No gain alone: hedges and slow marks still took a second node. |
| Limits that triple for each node that is slow already | Kept. Measured only in whole rounds (`docs/sizing.md`). |

The reference was first the `f + 1` fastest holders. With two slow nodes among the four holders of a degraded write, it included one of
them, and one write took 20 s. It is now all but `f` of the holders.

A node returns through background probes and not after a timeout, because each trial with real writes would delay some receipts by a second.

## Two faults on the way

- A restarted API worker deleted every partial piece, to cover a power loss. Each process now holds a shared lock on the directory, and
  only one that finds no other holder deletes them.
- The capacity check before a round asked all nodes and waited 20 s for a hung disk. Queries now return once the replies suffice.

## The thresholds of release 0.3.0

| State | Condition | Effect |
|---|---|---|
| Lagging | A reply is outstanding for longer than the *lag limit* after all but `f` holders have answered. The limit is 0.25 s plus the time that those took. | New writes use a code without the node, until it has answered. At most one node is left out in this way. |
| Given up | Outstanding for four times the limit | That write is encoded again without the node. |
| Slow | It has lagged for 1.5 s longer than it has not, was lost twice in 30 s, or three probes each took three times a reference peer's time. | Writes and reads avoid it. When a majority agrees, it gets no work from any node, and `coframe pool status` names it. |
| Recovered | Five probes in a row, 2 s apart and of up to 12 MiB, each take at most twice the reference's time. | It is used again. |

A probe has a further margin of 0.1 s and ten round trips. For each node that is slow already, the third limit triples, and [the second is at least 4 s](ingest.md#one-rule-for-giving-up-a-request). A write still waits for a slow node if the others are no
majority. A read uses the nodes that answer first, and asks one more whenever a chunk is overdue.
