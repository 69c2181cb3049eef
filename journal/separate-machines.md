# Whole rounds on separate machines

`docs/sizing.md` has the current figures and the method. This entry has what limited them.

## Which roofline

The first estimate divided a node's received bytes by its ingress rate: 44 to 50 s for 400 sites on 5 nodes. The links are
tunnels, and a machine that received 300 to 450 MB/s alone managed about 300 while it also sent. `machine_limits.py` therefore
also forwards a shard of every stripe to each peer over plain TCP, and that time is the roofline. It is an estimate from a
3-second window, and the machines changed within minutes: one went from 1.1 to 3.9 cores of steal between two runs, and that burst
took 144 s instead of 75. Up to three of our own runs overlapped on different machines, which may have shared hosts.

After the first run we measured all 28 machines, made nodes of the better ones and removed the two worst.

The nodes were never short of CPU or disk: more than a third of the cores were idle, and the disks needed under 13 s.

## Bottlenecks, in the order found

| Finding | Evidence | Change | After |
|---|---|---|---|
| A round of 1,000 did not fit | The opener counted 24 MB of worst-case answers a site, where real ones were 5 MB: 26.3 GB on disks with 25 free | Budget for honest transcripts | It opens, and stores 21.5 GB a node |
| Sites never left a slow node | With 42% steal on one node, four nodes had their last receipts after 68 to 84 s and that one after 131 s | `node_busy` sheds waiting uploads | In a run of 1,000, the slow node saved 77 uploads and the others 133 to 166, and all ended within 12 s. Failover after slow probes also moved some, so this is not the gain of shedding alone. |
| Sites left healthy nodes | 153 of 400 uploads were abandoned, most in the first 10 s, because a readiness probe was slow: 89.7 MB uploaded a delta | A slow probe is no failure while uploads progress | About 40 abandoned and 87 to 88 MB in the next two runs |
| One late heartbeat moved a node's whole partial sum | `publish_s` 24.9 in a run of 1,000 with no fault, during which one node fetched 6 GB | Sums are restored only on a stable set of nodes | 1.6 s in the next run, which may simply have had no late heartbeat |
| Live replay read through one node | About 110 to 130 MB/s | Downloads from all nodes in turn | 155 to 190 MB/s |
| Live replay zeroed a new buffer for each payload | 39% of the event loop's samples | Recycled buffers | 87 GB in 320 s, or 270 MB/s |

Each figure is from one run on machines that kept changing; none is an alternating comparison.

## The later receive path

`f7a73a0` and `20b5457` alternated on one set of machines, with 400 sites on 5 nodes and no replay. The receive path that saves CPU
on one machine made no clear difference to the time here, and the largest node used 0.1 GB more. The roofline changed more between runs than the bursts did.

| Commit | `burst_s` | Roofline, s | Largest node's RSS, GB |
|---|---|---|---|
| `20b5457` | 88.1, 64.5, 64.5 | 91.6, 57.1, 58.0 | 2.71, 2.80, 2.74 |
| `f7a73a0` | 63.2, 70.5, 66.2 | 40.0, 87.4, 56.1 | 2.85, 2.85, 2.86 |

## Saturated links

[A later entry](saturation.md) has the cause and the fix.

To compare 3 and 7 nodes on equal links, we capped each node at 1 Gbit/s. The round collapsed. The cap has a short queue, the
machines use BBR, which does not slow down for loss, and its smallest window of four 60,000-byte packets, times some 80
connections, exceeds that queue. One peer connection had retransmitted 18% of its bytes. Heartbeats, Raft messages and probes
were lost with them, and each false suspicion adds traffic: the node recodes its uploads with more redundancy, and the site
starts again on another node.

420 sites on 7 nodes, where the links allow 104 s:

| Variant | `burst_s` | Suspicions of blob peers | Uploaded a delta, MB |
|---|---|---|---|
| BBR | Stopped, unfinished after 6 minutes | 888 | Not recorded |
| BBR; after two false suspicions, wait 8 s instead of 1 | 274 | 181 | 177 |
| CUBIC | 135 | 25 | 87 |

The longer wait is `experiments/silence_limit.patch`. It is not applied: the round still took 2.6 times the bound, because sites
abandoned some 2,000 uploads and etcd kept losing its quorum, and it delays the detection of a real failure. It was present in
two uncapped runs of the table in `docs/sizing.md` (160 and 118 s). Even with CUBIC, etcd lost its quorum for up to 3 s while the
sites downloaded the genesis.

We did not test 1,500-byte packets, where BBR's smallest window is 40 times smaller. The next things to try are selecting CUBIC on
the sockets themselves, and a receive window that shrinks with the number of uploads.

## Other open problems

- **One idle connection can hold a round.** In the run of 118 s, 399 receipts were in after 89 s, and the last upload continued
  only after 115 s, with all links idle. Single downloads took 20 to 30 s in the same way. The likely cause is TCP's exponential
  backoff after loss; a site waits 120 s on a connection whose node answers probes.
- **A slow node slows every upload**, since each stripe needs all live nodes. Shedding moves only its own uploads. Leaving it out
  would cost the others 34% more ingress on 5 nodes, which pays once it is a quarter slower than they are.
- **Losing nodes after the last receipt** cost 37 s at publication: four nodes read about 390 deltas again to rebuild three partial sums.

## Mistakes in the method

- Sites are dealt to client machines by index, and choose their node by rank. With 5 client machines and 5 nodes, each machine
  therefore sent to one node only, and a slow pair delayed that node. The runs of 75, 144 and 118 s had this layout; with 6 client
  machines, the run took 60 s.
- In the run that lost 3 nodes, the last 25 s of the upload came from one slow client machine, not from the nodes.
- The nodes of that run were stopped with SIGSTOP and never resumed, because removing a machine cannot be timed to the last
  receipt. Their ports accepted connections and answered nothing.
- The first replay of 1,000 deltas was stopped after a third, to free the machines.
- One of the intake runs on 3 nodes (331 MB/s) lost etcd contact on one node for 5 s, and all of its sites moved to the other two.

## Compact deltas (0.2.0)

The sections above are for 0.1.0, whose table of runs is in `docs/sizing.md` at 8aef05b32d44. There, 1,000 sites on 7 nodes took 130 s with
2 steps, and their replay 320 s. With 40 steps that round did not fit the 24 GB disks, so we have no new figure for it.

The runs below have 40 steps, and are in the order of the changes. Each figure is one round.

| Finding | Evidence | Change | `burst_s` before and after |
|---|---|---|---|
| The verifier's use of the GIL limited evaluation | All uploads were in after 9 s. The core worker then ran at 2.1 cores for 13 s with 5 cores idle. | Four audit processes a node | 400 sites: 26.2, 23.7, 22.7, 22.3, then 16.5, 18.6. One node had 30% steal in the last. |
| Sites resent answers that waited in a node's queue | With 3 of 7 nodes frozen, 803 last answers were cancelled, after a median of 10.8 s. 18.1 MB were sent for a delta. | Interim replies, and two connections to each peer instead of one; not measured apart | 76.9, then 47.4. Healthy, 1,000 sites: 33.6 with 14.9 MB, then 29.3 with 13.5 MB. |
| With a slow link on etcd's leader, the slowest receipts were on another node | Its member was cut off for 13 s, and each failed transfer of the leadership cost 7 s. | See `slow-nodes-in-rounds.md` | At 250 Mbit/s: 28.4 with an `ack_p99_s` of 17.5, then 25.7 with 4.1 |

The audit processes raised a node's RSS from 2.4 to 3.2 GB, much of it pages that they share, and smaller buffer pools brought it to 2.7. The
four surviving nodes of the first run with 3 frozen reached 3.6 to 4.3 GB.

Two runs of 400 sites predate some of these changes and were not repeated: a disk at 10 MiB/s (21.4 s, `ack_p99_s` 9.4, 14.1 MB), and node 0 killed after
160 receipts (21.3 s, `ack_p99_s` 6.8, 14.2 MB).

Still open:

- A link at a tenth of what the burst needs is worse than one at a hundredth. It is detected later, and publication took 4.8 s instead of 1.
- Evaluation barely overlaps the first half of a burst, because each site's last and largest answer queues behind other sites' payloads.
  Serving answers first is untried.
- A slow leader of etcd resigns only after blob writes or a reduction have shown that it lags. Resigning whenever a majority is stalled
  would also fire under saturation, where each attempt blocks writes, so we did not ship it untested.
- Not run: a disk or link at half of the need, and a slow node with the exact encoding.

## Power loss (0.2.0)

Here a power loss drops unsynced writes. Each row is one run of `small` rounds, with faults from `benchmarks/faults/machine_faults.sh`.

| Nodes | Faults | Result |
|---|---|---|
| 3 | At each of four steps of one node's restart: a second node wiped, then a power loss on all | 14 of 14 rounds, 168 of 168 deltas, no violation in `coframe simulate` |
| 5 | A power loss on two nodes. Two nodes wiped at a third's `after_log_replaced`, then a power loss on the other three. One node partitioned for 15 s. | 12 of 12 rounds, 180 of 180 honest deltas, the forger refused twice. No violation in the 13 checks of `benchmarks.promise_check`, with the inventories of all five disks. |

Both replays matched. Seven nodes and a change of the node count were not run with a power loss.

## Format version 3 (0.3.0)

`docs/sizing.md` has the runs. Three groups of machines ran at once, and may have shared hosts.

| Runs | Commit |
|---|---|
| 500 steps, even links | c930f3b |
| 500 steps, uneven links; 1,000 to 4,000 sites; 3 of 7 lost; the first three healthy runs; the first with 2 cores, a kill and a freeze; flapping | 14a2efd |
| Disks at 60 and 1 MiB/s, the link at 16 Mbit/s, and the first runs at 12 MiB/s and 160 Mbit/s | 111a947, whose healthy burst took 11.7 s |
| The other slow-node runs | 253855a |

| Finding | Evidence | Change | Result |
|---|---|---|---|
| The links were the bound | With the fast audit and a 9.0 MB upload, `round_s` was 12.4, and plain TCP needed 8.4 s for the bytes | The coarser upload, 6.9 MB | 11.3 to 13.5 on other machines, so no clear gain: evaluation became the bound |
| Evaluation ended 2.8 s after the last answer, with half of the cores idle | 40 steps, `burst_s` 11.7 | 8 threads with 2 audit processes: 12.4. With 3 processes and no audit in the core worker: 10.5, 11.0, 10.9. | Kept the second, for 0.4 GB more |
| One 500-step round at 14a2efd took 22.5 s | Four nodes each suspected a peer. One suspected two, wrote full copies through a poor link for 10 s, and finished alone. | A suspicion that no majority shares counts only while the peer lags | Not seen again in three runs; not measured alone |
| The slowest machine finishes its last deltas alone | Its receipts end 2 s after the others' | Adopt after 0.25 s instead of 1 s, down to 10 waiting deltas instead of 16 | 12.6, 10.6, 11.7 against 11.0, 10.9, alternated. Dropped; publication took up to 1.6 s, probably for the subtractions of duplicates. |

The target was a third of 0.2.0's `round_s`, and we reached 0.45 to 0.54 of it. Of a 12 s round, receipts take 6 s, the last answers 1 s, the last
evaluations 2 s, publication 1 s and distribution 2 s. Untried: giving a node uploads in proportion to its speed, and a lower priority for evaluations
while uploads wait.

With a slow node, every burst took at most 1.44 times the healthy median of 10.7 s. Sites sent up to 10% more bytes, against a target of 5%, in six of the
runs. The disk and link faults at 253855a began about 10 s before the burst, and the earlier ones 35 s before it; node 0 led etcd in four of the six later runs with
a slow disk, link or CPU. A first run at 800 Mbit/s did not reach its burst within our 90 s limit, probably because a fifth of the sites downloaded the genesis through that link.
At 111a947, three frozen nodes of seven delayed publication to 15.8 s after the fault. Not run: a slow node with the exact encoding.

A node's RSS grows with the sites, from 3.0 GB with 1,000 to 3.9 GB with 4,000. [A later entry](node-memory.md) has the cause.

### Power loss

At c930f3b, pools of 3 and 7 nodes each ran 16 `small` rounds through three faults: a power loss on the largest minority, one on all nodes, and the
loss of a minority's disks together with a power loss on the others. Each accepted 240 of 240 honest deltas, replay matched, and the 15 checks of
`benchmarks.promise_check` found no violation, with the inventories of all disks.

## Format version 3, with the native verifier

The section above describes the code before [the native verifier](audit-verifier.md), [the division of a burst](ingest.md), [early gates](evaluation-pipeline.md) and
[the memory work](node-memory.md). Its rounds of 500 steps took 13.5, 11.3 and 12.1 s against 0.2.0's 25.1, 25.3 and 24.1, with 0.46 to 0.50 core-seconds a delta and 2.8 to 3.0 GB a node.
Its uneven rounds had an `overhead_s` of 9.0, 8.3 and 8.2.

| Runs in `docs/sizing.md` | Commit |
|---|---|
| 500 steps, even and uneven | The tree of "Let a waiting site move more than once" |
| Healthy and slow nodes without ‡ | d780968, whose large pools rounded with a step of 5 |

The order of the even runs was: new at 0b1bb6a, 0.2.0, 0.2.0, new, 0.2.0, new. So only two runs have the final upload order.

**The run at 0b1bb6a took 15.0 s**, with an `overhead_s` of 5.3. Its history showed two faults:

1. While the sites downloaded the genesis, three nodes were named slow. A site chose its node then, and kept it through two minutes of training, so nearly all began on two nodes.
2. A site could be sent to another node only once. Node 3 took 104 of them, and then proved to be the slowest machine. It received until 10.3 s, and the others until 7.1 s.

A site now chooses again after training, and can move until it has sent a byte. The next runs took 9.5 and 9.2 s, with the nodes' last answers within 0.7 s of each other. We did not time the
two changes apart, nor check whether nodes were named slow before those runs. That is 0.35 and 0.34 of the preceding run of 0.2.0, against a target of a third. What remains is mostly bytes on the links.

**The slow-node target of 1.5 is now missed.** The healthy burst fell from 10.7 to 7.1 s, and the degraded ones much less: they take 1.5 to 2.0 times the healthy median, in single runs. Four nodes
with a code of two data shards must each receive 1.34 times as much, so that is the floor. In three of the four runs, node 3 received for 2 to 3.5 s longer than the others, which looks like the second
fault above. They were not repeated after its fix. Sites sent at most 1.035 times the bytes. With exact deltas and a disk at a tenth, the burst took 2.04 times as long, with 1.06 times the bytes;
node 3 received almost no upload there, so the pool probably treated two nodes as slow.

To measure the protection's cost, we patched `wait_for_requests` to wait for every node, and `mark_slow` to do nothing. Alternated, the healthy bursts took 7.0, 7.1 and 8.7 s with the protection, and 7.3 and 8.9 s without; the
third run without it never opened its round, because its client machines had left. All five stored 4.744 to 4.746 GB, so nothing needed recoding. The healthy run with exact deltas stored 35.3 GB
where 28.0 are needed, so a saturated pool with that encoding does recode, and we did not measure the cost.

A repeat with 1,000 and 2,000 sites failed in our own scripts, so those rows, and the memory at that size, are not current.

### Power loss and changes of the node count

Both ran on the release's source, with `small` sites, and every replay matched.

Pools of 3 and 7 nodes repeated the three power losses above. Each accepted 240 of 240 honest deltas, and the 16 checks of `benchmarks.promise_check` found no violation, with the inventories of all disks.

Three pools grew from 1 to 3 to 5 nodes and shrank to 3, on a schedule of 20 s. In each, one of the first three nodes and one of the last two were killed at every step that they reached, 45 to 47 times in all. In two pools, a
node also lost its disk during each change between 3 and 5. Each pool accepted 216 of 216 deltas in 18 rounds, and `coframe simulate` found no violation.

An earlier attempt killed all nodes at each step. It lost no receipt, but two pools skipped a round while a majority was up. The simulator's runner knew only the first node's address, and held the sites back while
that node was down. It now takes the addresses from each round's record, as a site does.
