# 400 sites across three regions

## The question for separate machines

With 400 `full` sites on uneven links, 30% stragglers and a round every 180 s, is `overhead_s` at most 12 when the busiest region is lost at peak upload? If not, what limits it?

One machine cannot answer this. 400 sites of 500 steps need 36,000 core-seconds and about 1.2 TB of memory in each round. Even with 4 steps, the sites, five nodes and the packet router
would compete for 32 cores, where the nodes alone should have 40. A scaled-down run has a ninth of the bytes, so it cannot saturate the links, which is what the loss of a region is expected to do.

The faults are first run with 40 steps, which needs a fifth of the machines. Only the headline itself uses 500.

## Method

Each node and each client machine is a virtual machine with 8 AMD EPYC cores and 32 GB. The network between them delays and limits packets: 70, 150 and 250 ms, 2,000, 1,000 and 500 Mbit/s, and 2,500 Mbit/s for each node.
A third of the sites is in each region. `monitor_node.py` applies the faults after 40% of the receipts, and counts the bytes between nodes. What differs from a real network:

- Packets have up to 60,000 bytes, so slow start is much shorter. On one machine with 1,500-byte packets, the standby's first update took 2 s longer than its second.
- A link's queue holds about 50 ms, and each busy machine gets an equal share of the link, whatever its number of connections.
- The machines vary. One node of the 40-step runs lost up to 5 of its 8 cores to other tenants.

## Bottlenecks, in the order found

These runs have 40 steps, so a payload has 4.9 MB and the last answer 2.1 MB. Region a is paused or killed at the peak. Each cell is one round, and several changes share a run, so a change's own gain is the stage that it touches.

| Run | `overhead_s` | The last site's audit, s | From its end, s | `round_s` | Longest gap between receipts, s |
|---|---|---|---|---|---|
| 1. At the start (not replayed) | 17.5 | 9.5 | 8.0 | 79 | 7.2 |
| 2. A pacing limit, local reads and etcd's leader in region b (not replayed) | 13.3, 15.6 | 5.1, 8.8 | 8.2, 6.7 | 73, 69 | 3.0, 1.9 |
| 3. The limit only between nodes, two evaluation queues, and [fewer round trips](delta-round-trips.md) | 13.2, 13.5 | 5.3, 8.3 | 7.9, 5.3 | 64, 63 | 1.5, 1.4 |
| 4. Waiting uploads move, and three connections to each peer | 11.8 | 6.1 | 5.7 | 73 | 5.5 |

| Finding | Evidence | Change | Its own effect |
|---|---|---|---|
| **The saturated link starved Raft and the heartbeats** | After the loss, all three remaining voters are needed. BBR retransmitted 13% of its bytes, and control connections lost a tenth of theirs. etcd had no quorum for 10 s, and a healthy node left the round. | `storage/pacing.py` lowers a socket's pacing rate when it sees loss together with a queue | 2.5% retransmitted. No healthy node was lost again. The link carries 54 to 58 MB/s instead of 60. |
| The close read through etcd's leader | The refused attempts took 0.6 to 1.0 s. Region c's sites got the log entry 0.8 to 2.1 s after the commit, behind the downloads. | Both are read from the local member, once it provably has them | From the last verdict to the first download: 2.0 to 4.0 s, then 1.1 s |
| etcd's leader stayed in the remote region | Each of the publisher's writes took 0.5 s | The factor for a move is 1.1 instead of 1.5 | The commit takes 0.27 s. One move under saturation stopped writes for about 3 s. |
| The standby evaluated nothing for 35 s | All its tasks waited for earlier payloads, while 300 later ones were on its disk. It then needed 4.7 cores for 12 s. | Deltas from before the takeover have their own queue | It evaluates throughout, at 2 cores |
| Region c's payloads crossed the bottleneck twice | 82 had queued in region b before the loss, and stayed | A waiting upload moves to a nearer node that begins to check | None alone: the standby had few verdicts, so it sent 50 of them back |
| The same | | Only a far shorter queue draws sites to a distant region | See the headline |
| One connection carried the imported sum | 5.9 s for 42 MB, at Linux's 4 MB send buffer | Six parts | 3.0 and 3.1 s. About 1.3 s of that builds the export. |
| The last checksum lacked up to 15 deltas | 2.8 s to fetch them after the import | Near the close, one new delta causes a poll | Only in the simulation: 11 payloads, then at most 1 |
| The standby imported 41 MB for 6 deltas | It held the sum for 35 s | No import below 8 deltas | |
| **A site kept old traces in memory** | A client machine ran out of memory in round 6, which ended run 1. Its workers had grown in steps of one trace. | The traceback of a retried request held the prover, which is now released before the next training | 18 GB in round 2 and in round 4 |

## What failed, and wrong guesses

- **The first pacing limit also covered the sites' sockets, and took its rate from the bytes of one interval.** A socket that had been idle got the minimum and kept it: single uploads took 27 s, and the last downloads 1.3 s longer.
- We expected the import of the sum to matter at peak upload. It covered 6 to 30 deltas of 160, because the sums lag the receipts by 3 to 4 s in a burst. Polling faster would gain about 12 deltas, and pause the additions twice as often.
- We expected the publication to dominate. After the changes it takes 1.1 s. The last site's own audit and the downloads take 9 to 12.
- In a healthy round, a backlog of a few seconds sent 1.2 GB of hedged evaluations to region c, for no gain. Hedging now waits for the close.

## Not built

| Option | Gain | Why not |
|---|---|---|
| Sites download the update before its commit | 0.8 s | An update that is then not published, after an abort or a wrong sum, could differ from the published one by one site's delta. |
| Compute the update while the last site still answers | 4 to 8 s | The same, whenever that audit fails. |
| The standby fetches its backlog before new uploads | About 3 s | It only delays the last receipt, and `round_s` would grow. |
| Serve the lost region's sites first | At most 0.8 s | They need 3.9 s, and their link 2.9. The node does not know its own link's rate, so it cannot leave them a share. |
| A site returns to its nearest node after a stall of the whole pool | Some of run 4's 10 s | During a slow election every node refused, and sites stayed wherever they were when it ended. It was seen once. |
| A standby of several nodes imports the sum | | Each node would need a checksum of its own share. It concerns seven nodes in three regions. |
