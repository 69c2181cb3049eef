# A congested link between regions

## Problem

With 400 sites, a region whose links carried 20 to 40 Mbit/s cost far more than its loss: `ack_p99_s` was 54 to 107 instead of 8, and up to 72% of the requests failed.
One link of 100 Mbit/s did the same. On the data path there were four causes:

1. **No majority had evidence.** All bulk bytes go between the two checking regions. Each suspected the other, which gives two votes of five, and the third region's small probes passed.
2. **The suspicion did not last.** An idle link of 40 Mbit/s passes the recovery probes.
3. **A site that moved did not escape.** Its new node reported the offset that the slow region held, and then fetched those bytes across the slow link.
4. **Abandoned pieces kept filling the link** for up to 20 s, and a write that gave up on the other region sent full copies instead.

## Design

- Each API worker reports its pending bytes to each distant node, and the bytes that TCP has acknowledged in the last second. A node reports a region as *congested* if the backlog to each of its nodes is 3 s or more, or if they miss its heartbeats.
- A node of a third region then sends zeros to both regions for about 2 s, over its own links, which are idle. If one link is three times as fast as the congested one, it names the other region in its heartbeats. The other nodes vote against that region.
  The same measurement tells a slow region a, a slow region b and one slow link apart. If all links are equally slow, nothing moves.
- The decision ends 8 s after the last upload or report, after 120 s, or at the next opening if it is 30 s old. A later decision replaces it, so a wrong one is corrected. It is void while the other answering nodes are no majority.
  At first it also lapsed while one of those had no metadata quorum. With 400 sites, the writes then refilled the slow link during the election that it had caused.
- On an exclusion, both sides reset their bulk connections across the link. The excluded nodes answer `node_busy` for 5 s, and then serve the sites that reach no other node. No upload resumes from their segments.
- A node that cannot commit for 2 s longer than a majority votes against itself, so it stops the round's deadline no longer. While a majority stalls, a commitment waits instead of being refused by each node in turn.
- While a distant region is excluded, an answer that has begun to arrive and times out is a `round_timeout`, which has an allowance, and no `audit_timeout`. Its site may be in that region. A forger gains at most that allowance.

| Rejected on paper | Why |
|---|---|
| Exclude by a fixed rate or latency | A burst saturates a healthy link too, and so does the loss of a region. The pool would move from link to link, and rebuild its sums each time. |
| Pick either end, and correct the choice if the next link congests too | It is wrong in half of the cases, and two thirds of the sites then move twice. |
| Remember each link's rate from earlier congestion | The memory is stale after the link is restored, and then blocks the remedy for the next fault. |
| Let both ends vote, and the third region only break the tie | When the remaining link saturates, its ends would turn their votes on each other, and the slow region would return. |
| A probe for the recovery | It must fill the link to tell 100 from 1,000 Mbit/s. Trying the link again in the next round costs one more detection. |

## Raft on a saturated link

`benchmarks.rounds.link_sharing` saturates one emulated link in both directions for 25 s, beside small requests on a connection of their own. A cell has the link's utilization,
and the 90th percentile and the maximum of the small requests in seconds. The machine was shared, and each `;` separates two runs.

| Pacing | 10 Mbit/s, 70 ms | 40 Mbit/s, 70 ms | 100 Mbit/s, 250 ms | 400 Mbit/s, 250 ms |
|---|---|---|---|---|
| 0.5.0 | 0.78, 1.1, 1.9; 0.76, 0.5, 1.2 | 0.88, 1.0, 2.4; 0.87, 1.5, 2.4 | 0.79, 1.3, 2.0; 0.75, 1.3, 2.5 | 0.74, 1.1, 1.7; 0.83, 1.0, 1.8 |
| It also limits slow sockets and long queues | 0.74, 0.5, 1.5; 0.60, 0.4, 0.8 | 0.80, 0.8, 1.4; 0.76, 0.4, 0.9 | 0.63, 1.1, 1.9; 0.69, 0.9, 1.4 | 0.83, 0.8, 1.2; 0.80, 0.6, 1.2 |
| It steers by the queueing delay (`experiments/delay_based_pacing.patch`) | 0.68, 0.4, 0.7 | 0.80, 0.7, 1.2 | 0.60, 0.6, 1.1 | 0.67, 0.5, 1.0 |

The old limit ignored a socket that sent under 64 kB in an interval, which on a congested link is every socket. Its least rate and its step, times the number of sockets, also exceeded such a link.
We expected steering by delay to cost no throughput. It cost a fifth at high rates, with each of six sets of parameters. The round trip includes the opposite direction's queue, and BBR probably relearns a rate only slowly after a limit.

Those rows hid the worse fault. In a pool, single payloads took 20 s while their neighbours took 2, also in 0.5.0. A socket that meets the congestion during its slow start keeps a low estimate and a low limit for tens of seconds,
and the second row's smaller step made that worse. So the step now grows with the age of the socket's backlog, and BBR is restarted on a socket that it keeps below 70% of its limit. The last figure of a cell is the slowest 4.7 MB, in runs of 30 s:

| Pacing | 100 Mbit/s, 250 ms | 300 Mbit/s, 250 ms |
|---|---|---|
| 0.5.0 | 0.76, 1.1, 2.0, 25; 0.78, 1.2, 2.8, 24 | 0.80, 0.9, 1.3, 18; 0.78, 1.0, 1.4, 18 |
| The restart alone | 0.79, 1.1, 1.8, 21 | 0.80, 0.9, 1.5, 13 |
| The growing step alone | 0.81, 1.1, 1.4, 19 | 0.81, 1.0, 1.6, 12 |
| Both | 0.82, 1.3, 2.1, 14 | 0.81, 0.9, 1.3, 10 |
| **Both, and a queue of 0.2 s counts as congestion** | 0.79, 0.9, 1.8, 15; 0.75, 1.0, 1.4, 15 | 0.74, 0.6, 0.8, 9; 0.80, 0.6, 1.2, 13 |
| The same with 0.12 s | 0.69, 1.0, 1.6, 20; 0.73, 0.6, 1.2, 14 | 0.63, 0.5, 0.8, 10; 0.71, 0.5, 0.6, 13 |

These are the runs on which the parameters were chosen. Raft still shares the link's queue, so a link whose rate drops a hundredfold stalls it until the exclusion.

## Fewer bytes after a loss

With a region lost, each of the three remaining nodes needs a full copy. The single node of region c sent both of region b's. If that link has a backlog, it now sends one, and the second node reads it from the first,
checks it against the sender's checksum, and acknowledges it to the sender itself. That halves the bytes from c to b for blobs of 1 to 6 MiB, and costs one round trip. The direction from b to c is unchanged.

A queued commitment probed its node twice a second: 296,000 probes in one run of 1,000 sites. After 2 s it now probes as a long poll does, a quarter as often.

## Results on one machine

`benchmarks/workloads/regions/slow-regions.toml` with seed 7, which was not used for tuning: 42 `full` sites, and a fifth of the headline's link rates, on 5 cores of a shared machine. **One run each,** both clean and replayed.
The new code is be692a97, which also has the new rules on etcd and on the publication, so the gain is that of all three. Each cell has 45c20cce, and then the new code.

| Fault | `round_s` | Ratio to the lost region | `ack_p99_s` | Failed requests |
|---|---|---|---|---|
| None | 30.5, 30.5 | | 1.2, 1.5 | 0%, 0% |
| Region a is lost | 40.4, 34.5 | | 13.4, 17.1 | 4.1%, 5.2% |
| Region a's links carry 8 Mbit/s | 67.5, 37.1 | 1.67, 1.08 | 45.7, 14.5 | 28.2%, 4.4% |
| Region b's links carry 4 Mbit/s | 51.0, 33.8 | 1.26, 0.98 | 30.4, 18.2 | 31.6%, 10.0% |
| The link a-b carries 20 Mbit/s | 68.1, 32.4 | 1.69, 0.94 | 33.5, 10.0 | 4.2%, 4.1% |
| Region a is cut off for 6 s in every 15 | 49.0, 39.3 | 1.21, 1.14 | 19.1, 16.0 | 9.1%, 6.7% |

- The slow links meet the goal for `round_s`, and flapping misses it. **`ack_p99_s` misses 12 s in three of the four faults,** as it does for the lost region: here it is the slowest of 42 sites, and a delta takes five times as long on a link.
- **The lost region's `ack_p99_s` shows no gain.** Over six runs of all versions it ranged from 10.5 to 23.4 s, and its `round_s` from 34.5 to 46.4 s, so one run's ratio is uncertain by over 10%. The link from b to c still limits it.
- With region b slow, no bypass was decided, and the exclusion took 14 s. One of its nodes had been excluded first and had no traffic, which probably hid the congestion. Such a node no longer counts; only a test in virtual time has checked that.
- An excluded node whose heartbeats fail can still take itself for a checking node, and fetch deltas across its slow link. That delays only its own region.

## Slow disks look like a congested link

Bytes that wait for a peer's disk count as backlog, and the third region's zeros touch no disk. So a healthy link can be bypassed. With the links above, 30 `full` sites that arrive within 8 s,
and `slow_disk` at 2.5 MB/s on **all** nodes for 60 s, one run each on a shared machine:

| Code | Bypassed | `round_s` | GB across regions |
|---|---|---|---|
| 45c20cce | | 103 | 1.51 |
| The design above | b | 90 | 1.44 |
| Only bytes that TCP has not delivered count (`experiments/undelivered_backlog.patch`) | c | 87 | 1.54 |
| The same patch, without the fault | None | 14 | 0.28 |

The patch neither prevented a bypass nor showed a gain, so it was left out. The larger cost is older: equally slow disks cause five times the traffic, probably because writes are abandoned and repeated. [A small write in the measurement](bugs/slow-disks-exclude-region.md) later ended the bypass.
