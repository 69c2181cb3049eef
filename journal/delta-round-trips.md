# The round trips of a delta

## Problem

In release 0.4.0 a `small` delta took 17 round trips to the site, and 22 between the nodes on etcd's leader, or 29 on a follower. The goals were 8 and 10.
The protocol needs 5 requests, 4 replicated writes and 5 transactions, and a transaction is two round trips on a follower. That is 9 and 14, so half was waste.

## What was waste

| Cause | Round trips on a follower, by reading | Change |
|---|---|---|
| The checksum layer made a linearizable read before each pin and save, only to check this member's copy of the round state | 4 | A serializable read: only this member gives the transaction's outcome. |
| A request that reached another API worker read its slot linearizably. aiohttp uses its connections in turn, so a site with two changed workers at each step. | Up to 8 | A serializable read before the conditional write, and a separate session for downloads |
| The payload waited for the pin | 1 for a small payload, 2 for a large one | The pin runs beside the upload and its replication. The save waits for it. |
| A batch waited up to 100 ms for the one in flight | | Until the next tick of 50 ms |
| Every etcd call over 0.3 s was sent again, and each copy is a Raft entry | | The interval follows the measured latency. |
| New connections, and slow start | The rest | Warm connections, and BBR on long paths |

## Result

Three `small` sites and three regions of one node, with real TCP. Each figure is the five requests' duration divided by the round trip, in rounds 3 and 4 of one run. The changes were not measured apart.

| Round trips | 0.4.0 | Now | In the first round, on new connections |
|---|---|---|---|
| To the site (300 ms) | 17 | 5.7 | 14 |
| Between nodes (200 ms), on etcd's leader | 22 | 9.5 | 19 |
| On a follower | 29 | **14.7** | 22 |

A follower misses the goal. Of its 13 necessary round trips, 10 are transactions: the save cannot start before the pin has committed. A site whose nearest node does not check uploads on a new connection in each round,
so its congestion window is closed, although the handshakes are done during the training.

## Not built

| Design | Saves | Why not |
|---|---|---|
| The two small answers (11 and 21 kB) in the slot's transaction | 2 | Reports, replay and repair name them as blobs, so they must be stored anyway, also when a site goes silent. It saves no file, and adds 32 kB a delta to etcd. |
| Write the slot while the answer replicates | Up to 4 | After a crash, the slot would name bytes that no node has, and a retry would get the next challenge. It needs a tentative hash in a second record, which the time policy must know. |
| One transaction for the pin and the save of a prompt payload | 1, and a sixth of etcd's writes | No obstacle but time. With the first design, it would bring a follower to 10. |
| Download the update before its commit | The commit's duration | The download already overlaps the finality, and takes 0.2 to 0.3 s from a near node. |

## Shared flush ticks gained little

A prototype in which every writer always flushed at common 50 ms ticks took etcd from 20 to 12 ms a delta, but added 0.2 s to each. `benchmarks/storage/slot_transactions.py`, 3 nodes on 3 cores, ms a delta above idle:

| Design | 30 deltas/s | 150 deltas/s |
|---|---|---|
| Wait up to 100 ms for the batch in flight | 30.2, 27.7 | 10.1 to 11.0 in six runs |
| Ticks for 100 ms after two transactions overlap (`experiments/flush_ticks_under_load.patch`) | 26.7, 26.7 | 9.4, 8.7 |
| **Wait for the batch in flight, or the next tick** | not run | 10.0 to 10.5 in four runs |

Saturated cores batch by themselves, and a light load rarely triggers the ticks. The second design saves 1.5 ms a delta, but can delay the last verdict and the close of every burst by 50 ms each. The third saves no CPU time, and only halves the longest wait.

In one data centre, `benchmarks/rounds/upload_path.py` with 30 sites shows no change above its noise: 76 to 100 ms a delta in the API workers before, 90 to 115 after, and 22 to 37 against 25 to 34 in etcd (two alternating runs of three waves).
The files and fsyncs of a delta are as before. A node that has a shard now reads the others without first querying every node; that gain was not measured.

## Wrong guesses

- We dropped the comparison after the local read as redundant. But etcd compares the value with its checksum, so a value equal to the prefix matched. A contract test showed it.
- The first pipelined pin marked the site as pinned at its start, so the retry after a failed write was refused as late. Its unit test showed it.

## Ten necessary round trips

Two of the designs above were then built, for distant regions only.

- **One transaction pins and saves a prompt payload.** A pipelined commitment is kept in the API worker. It is written by itself only after 1 s without the whole payload, or after a failure, since another node needs the slot to resume.
- **The two small answers are in the slot's transaction,** under a key of their own that no one watches or compares. Their blobs replicate meanwhile. The last answer, a timeout and an abort first store any blob that may be missing.
  Inside the slot, they would have been logged twice more in comparisons, in base64, and sent to every core worker.

`benchmarks/workloads/regions/round-trips.toml`, rounds 2 to 5 of one run, for two sites on followers. The earlier column is by reading, except its total.

| Step | Before | Necessary | Measured |
|---|---|---|---|
| Commitment and payload | 4 | 3 | 3.2 to 3.5, once 4.0 |
| First answer | 3 | 2 | 2.1 to 2.2 |
| Second answer | 3 | 2 | 2.3 to 2.5 |
| Third answer | 3 | 3 | 3.7 to 3.8 |
| Total | 14.7 measured | 10 | **11.5 to 11.7**, once 12.3 |

So the measured figure misses the goal of 10. We did not divide the excess between CPU time and the congestion window of the third answer's 1.5 MB. The first round takes 21, on new connections.
In this run the third region held etcd's leader, so both checking nodes were followers. A leader in a checking region would save its sites four round trips.

An abort must end the round also on disks that refuse an answer's 21 kB. Its report [omits such an answer](bugs/abort-lists-absent-answer.md).

## The last site's audit

A straggler's audit took [13.0 s after the close](where-the-time-goes.md#what-follows-for-the-speed-work), of which 3.7 s were neither its pause nor its bytes. The counts above are those of an open round and an uninterrupted site. That audit has neither.

| Waste | Change | Before, s | After, s |
|---|---|---|---|
| After the close, each answer first read its slot linearizably | It uses the cached or local slot, as in an open round. The conditional write still decides. | Three reads, by reading | None. Not timed. |
| A repeated commitment attempted the pin, and then read the slot linearizably | Between regions, a saved slot in the local member answers it. | 1.58, 1.92, 0.87 | 0.27, 0.30, 0.05 |
| A last answer on another API worker was stored, then the two inline answers, and then recorded | They are stored while it arrives. | 0.85, 0.98 | 0 |

The times are from one run of each version: three `full` stragglers with 6 Mbit/s, real TCP, and region a killed, on a shared machine.
A stale slot can only repeat an earlier challenge, whose answer is the same. A payload still needs the current slot, because it would be refused as late.

The bytes are unchanged. [Their large fields](audit-version-3.md#what-each-change-gains) are masked values and hashes, and the rest is Rice-coded, so only a new format could shorten them.
One could send the columns that every third seed opens while the second answer is recorded. By calculation that gains at most that exchange, 0.5 s.
