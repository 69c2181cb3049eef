# 400 sites across three regions

## The question for separate machines

With 400 `full` sites on uneven links, 30% stragglers and a round every 180 s, is `overhead_s` at most 12 when the busiest region is lost at peak upload? If not, what limits it?

One machine cannot answer this. 400 sites of 500 steps need 36,000 core-seconds and about 1.2 TB of memory in each round. Even with 4 steps, the sites, five nodes and the packet router
would compete for 32 cores, where the nodes alone should have 40. A scaled-down run has a ninth of the bytes, so it cannot saturate the links, which is what the loss of a region is expected to do.

The faults are first run with 40 steps, which needs a fifth of the machines. Only the headline itself uses 500.
One more question needs these machines, since killing a process keeps the page cache: does every receipt survive when all five nodes lose their unsynced writes at peak upload?

### The second visit

Two questions remained for these machines. With the false stall fixed, is `overhead_s` at most 12 in all three rounds of 500 steps? It needs the same 135 client machines, for three rounds.
And do five `large` nodes keep 8 GB and an `overhead_s` of 90 through a takeover and a repair? One machine holds three such nodes and a dozen sites, too few for an import of the sum or for saturated links.
The nodes' disks of 32 GB allow 120 sites, on 12 client machines.

## Method

Each node and each client machine is a virtual machine with 8 AMD EPYC cores and 32 GB. The network between them delays and limits packets: 70, 150 and 250 ms, 2,000, 1,000 and 500 Mbit/s, and 2,500 Mbit/s for each node.
A third of the sites is in each region. `monitor_node.py` applies the faults after 40% of the receipts, and counts the bytes between nodes. What differs from a real network:

- Packets have up to 60,000 bytes, so slow start is much shorter. On one machine with 1,500-byte packets, the standby's first update took 2 s longer than its second.
- A link's queue holds about 50 ms, and each busy machine gets an equal share of the link, whatever its number of connections.
- The machines vary. One node of the 40-step runs lost up to 5 of its 8 cores to other tenants.

## The answer

**The schedule held, and `overhead_s` was 9.5, 7.8 and 7.6.** This is one run, of the sources of e9091c69 before its last rebase, with a clean checker and a matching replay. We started 141 client machines, and used the 135 that hashed fastest.

| Round | Region a | Closed | Accepted | Last answer, s after the close | Commit | First outcome | `overhead_s` | `round_s` | Between regions, GB |
|---|---|---|---|---|---|---|---|---|---|
| 1 | Paused | At the last receipt | 400 | 3.7 | 4.9 | 7.4 | 9.5 | 92 | 4.8 |
| 2 | Killed | At the deadline | 399 | 2.6 | 3.6 | 6.0 | 7.8 | 108 | 5.0 |
| 3 | Paused | At the deadline | 397 | 2.2 | 3.3 | 5.7 | 7.6 | 127 | 5.8 |

The rounds opened 181.2 and 181.7 s apart. In the 20 s after each loss, no two receipts were more than 2.2 s apart. The largest node had 2.06 GB.
Four deltas were `late`, on machines that lost 500 and 970 core-seconds to other tenants. One site with 3 Mbit/s began its upload 9 s before the deadline, and three began 24 to 30 s after it.
So choosing the fastest machines at the start did not prevent late sites. In round 3, one site got the outcome only after 30 s.

The figure has 4.3 to 4.7 s from the commit to the 95th percentile, about 1.1 s of publication, and the last site's audit. That audit took at most 3.7 s here. For a last site with 3 Mbit/s it takes 8 to 9 s, which would give about 14.
This is why the rounds of 40 steps that closed early took 11.8 to 13.5: in a burst, the last receipt is always that of a slowest link. We changed nothing for it.

### From the commit to the first outcome

These 2.3 to 2.5 s are the revision's finality: 200 sites acknowledge its log entry, one write stores their replies, and a second makes it final.

- On one machine with idle links it took 1.2 s. A worker's replies waited for its previous transaction, so most needed two. They now wait at most 50 ms.
- **We expected that to help at scale, and it did not.** A watch on one etcd member showed the first reply 1.0 and 1.4 s after the entry, the 200th after 1.5 s, and finality after 2.2 and 2.3 s.
  The replies arrived in bursts 0.3 to 0.5 s apart, so a write took 0.7 s or more instead of 0.27. The sites' downloads fill the nodes' links at that time, and probably delay Raft. We did not measure that queue.
- It does not delay the 95th percentile, whose download begins with the entry and ends 2 s after finality. Pacing the downloads would make the revision final sooner, and the slowest sites later.

### A region that resumes at the deadline

One machine reproduced it (`overhead_s` 8.4 against 2.7), and so did the deterministic simulator, where the close came 5 to 9 s late. It had three causes, and a test fails without each change.

| Cause | Change |
|---|---|
| The resumed core worker saw that its API workers had been silent, before it read their reports | It counts silence from its own resumption. Skipping one check passed the simulator, but a real pool on busy cores still closed 5 s late. |
| After a pause of under 20 s, answered pings made the node "slow" instead of cut off. It was then available and stalled, which moves the deadline. | Once a node has had no contact for 5 s, only a read restores it. |
| Requests from before the pause waited for the etcd member, and their worker reported a stall | It reports none once its sites have left. |

The close is now within 0.1 s of the deadline in the simulator (`tests/deterministic/test_returning_region.py`). A real pool on one machine then had an `overhead_s` of 1.3, in one round.
It was not repeated on separate machines.

### The first run

It met the goal in one round of three. It also used 135 client machines, and region a was lost in every round.
Unless a row says otherwise, every run below had a clean checker and a matching replay.

| Round | Region a | Closed | Accepted | `overhead_s` | `round_s` | Between regions, GB |
|---|---|---|---|---|---|---|
| 1 | Paused | At the deadline | 397 | 18.2 | 115 | 4.85 |
| 2 | Killed | At the deadline | 397 | 18.5 | 122 | 5.04 |
| 3 | Paused | At the last receipt | 400 | 8.2 | 98 | 5.13 |

The rounds opened 181.4 and 181.6 s apart, and receipts resumed within 2.8 s of each loss. The three `late` sites shared an overloaded client machine, and finished about 30 s after the deadline.
The roofline (`benchmarks/rounds/loss_roofline.py`) is 4.1 s if the last site has the median link, and 10.9 s for the slowest, with 2.9 GB. The result depends on that site too: one with 3 Mbit/s needed 9.3 s for its audit, which would give about 15 s.

**Ten seconds of rounds 1 and 2 were a defect.** An API worker's report had a dict with integer keys for its measured link rates, which the canonical encoder refuses. The task that sent it discarded the exception.
So each report after a transfer to a distant node was lost, the core worker took the silence for a stall, and about 29 s of false stall extended the round by its whole allowance.
No test had seen it: the test double did not encode its reports, and the stall only shows when a round reaches its deadline. In addition, the publication read the closed slots through etcd's leader, and now reads the local member.

After both changes, with 40 steps and one site that is never in time:

| Region a | Accepted | `overhead_s` | From the deadline to the commit, s |
|---|---|---|---|
| Killed at the peak | 399 | 5.9 | 1.5 |
| Paused at the peak | 399 | 8.1 | 3.9 |
| Paused at the peak, and resumed 1.2 s before the deadline | 399 | 14.7 | 11 |

In the first two, the first site learned of the outcome 2.5 s after the commit, as before: the local read did not remove that wait, which is [the finality](#from-the-commit-to-the-first-outcome).
The third round still got the whole allowance. Its returning nodes served sites for 14 s without a quorum, which was a stall by the rules of that time.

### The other faults

These are single rounds of 400 sites with 40 steps, which upload together and close at the last receipt. The roofline is 2.8 to 8.5 s when healthy, and 4.0 to 9.5 s without region a.

| Fault | `overhead_s` | `round_s` | Between regions, GB |
|---|---|---|---|
| None (run 1, not replayed) | 8.6 | 48 | 4.2 |
| Region a is lost at the peak | 13.2, 13.5, 11.8 | 66, 65, 75 | 4.6, 4.6, 4.9 |
| It is lost at the close | 11.5, 14.6 | 52, 60 | 4.5, 4.3 |
| It is cut off, but reaches its sites | 13.4 | 73 | 4.4 |
| Region b returns with empty disks | 10.8 | 53 | 4.7 |
| The next round, during the repair | 11.1 | 53 | 5.7 |
| 1,000 sites of 8 steps, 900 s, region a lost at the peak | 57 | 160 | 10.4 |

Every delta was accepted. With 1,000 sites the standby fell behind: other tenants took about 4.5 of its 8 cores. With 18 sites on one machine, a killed region made a round 13.2 s instead of 5.9, of which the election and the links need about 9.

All five nodes also lost power and their unsynced writes after 45 receipts of a round, and restarted at once. Receipts resumed after 30 s, no receipt was lost, and all 399 deltas were accepted (`overhead_s` 31).

## Bottlenecks, in the order found

These runs have 40 steps, so a payload has 4.9 MB and the last answer 2.1 MB. Region a is paused or killed at the peak. Each cell is one round, and several changes share a run, so a change's own gain is the stage that it touches.

| Run | `overhead_s` | The last site's audit, s | From its end, s | `round_s` | Longest gap between receipts, s |
|---|---|---|---|---|---|
| 1. At the start (not replayed) | 17.5 | 9.5 | 8.0 | 79 | 7.2 |
| 2. A pacing limit, local reads and etcd's leader in region b (not replayed) | 13.3, 15.6 | 5.1, 8.8 | 8.2, 6.7 | 73, 69 | 3.0, 1.9 |
| 3. The limit only between nodes, two evaluation queues, and [fewer round trips](delta-round-trips.md) | 13.2, 13.5 | 5.3, 8.3 | 7.9, 5.3 | 66, 65 | 1.5, 1.4 |
| 4. Waiting uploads move, and three connections to each peer | 11.8 | 6.1 | 5.7 | 75 | 5.5 |

| Finding | Evidence | Change | Its own effect |
|---|---|---|---|
| **The saturated link starved Raft and the heartbeats** | After the loss, all three remaining voters are needed. BBR retransmitted 13% of its bytes, and control connections lost a tenth of theirs. etcd had no quorum for 10 s, and a healthy node left the round. | `storage/pacing.py` lowers a socket's pacing rate when it sees loss together with a queue | 2.5% retransmitted. No healthy node was lost again. The link carries 54 to 58 MB/s instead of 60. |
| The close read through etcd's leader | The refused attempts took 0.6 to 1.0 s. Region c's sites got the log entry 0.8 to 2.1 s after the commit, behind the downloads. | Both are read from the local member, once it provably has them | From the last verdict to the first download: 2.0 to 4.0 s, then 1.1 s |
| etcd's leader stayed in the remote region | Each of the publisher's writes took 0.5 s | The factor for a move is 1.1 instead of 1.5 | The commit takes 0.27 s. One move under saturation stopped writes for about 3 s. |
| The standby evaluated nothing for 35 s | All its tasks waited for earlier payloads, while 300 later ones were on its disk. It then needed 4.7 cores for 12 s. | Deltas from before the takeover have their own queue | It evaluates throughout, at 2 cores |
| Region c's payloads crossed the bottleneck twice | 82 had queued in region b before the loss, and stayed | A waiting upload moves to a nearer node that begins to check | None alone: the standby had few verdicts, so it sent 50 of them back |
| The same | | Only a far shorter queue draws sites to a distant region | The standby took 71 to 93 receipts instead of 32 to 57 |
| One connection carried the imported sum | 5.9 s for 42 MB, at Linux's 4 MB send buffer | Six parts | 3.0 and 3.1 s. About 1.3 s of that builds the export. |
| The last checksum lacked up to 15 deltas | 2.8 s to fetch them after the import | Near the close, one new delta causes a poll | Only in the simulation: 11 payloads, then at most 1 |
| The standby imported 41 MB for 6 deltas | It held the sum for 35 s | No import below 8 deltas | |
| **A site kept old traces in memory** | A client machine ran out of memory in round 6, which ended run 1. Its workers had grown in steps of one trace. | The traceback of a retried request held the prover, which is now released before the next training | 18 GB in round 2 and in round 4 |

## What failed, and wrong guesses

- **The first pacing limit also covered the sites' sockets, and took its rate from the bytes of one interval.** A socket that had been idle got the minimum and kept it: single uploads took 27 s, and the last downloads 1.3 s longer.
- We expected the import of the sum to matter at peak upload. It covered 6 to 30 deltas of 160, because the sums lag the receipts by 3 to 4 s in a burst. Polling faster would gain about 12 deltas, and pause the additions twice as often.
- We expected the publication to dominate. After the changes it takes 1.1 s in a round that closes early. The last site's own audit and the downloads take 9 to 12.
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
