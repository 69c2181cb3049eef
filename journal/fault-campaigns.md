# Fault campaigns

## Problem

The promises must hold for faults that nobody thought to write a test for. `benchmarks/faults/fault_campaign.py` applies a fault at each named
crash point, and draws overlapping random faults. `docs/faults.md` has the current results; this entry has what the earlier runs found.

Seeds 1 to 21 (525 faults) ran twice with no violation, before and after the fixes below. The figures in the docs use new seeds.

## What they found

No run forked the chain, and none lost an acknowledged delta within the promises (two runs destroyed a majority of the disks; see below).
The defects were in liveness:

| Symptom | Cause | Change |
|---|---|---|
| A site process died with `SystemError: AST constructor recursion depth mismatch`, twice in the first 8 runs | `numpy.load` parses its header with `ast.literal_eval`, which is not thread-safe in CPython 3.11. Several provers share a process. | The prover no longer makes that call concurrently. |
| A core worker exited with no traceback while its disk was full | Writing a log line raised `OSError` into the code that logged. | The log sink drops the line. |
| A restarted node never came back: `bind: address already in use`. It ended 2 runs, and delayed several. | Loopback ports were drawn from 10,000 to 32,000, on the assumption that ephemeral ports start at 32,768. On those machines they start at 16,384, so an outgoing connection took the port while the node was down. | Ports are drawn outside `ip_local_port_range`. |
| An idle 3-node pool used 0.56 cores, 0.35 of them in etcd | Mostly the read probes of each process | A Unix socket in place of TLS, and `GOMAXPROCS=2`, took etcd to 0.28 cores. |

## Where the harness was wrong

- **Two of three disks lost.** Seed 58 with `coded_after_publication` stopped for good, with "1 nodes have a log, but 2 are needed". The
  injector had waited for blob repair between two disk faults, but with full copies on the other two nodes no blob needed repair, so it
  wiped a second node 1 s into the first one's rejoin. That is outside the promises, and refusing to continue is the right answer. The
  injector now also waits until the first node is ready. Kills, pauses and partitions still overlap with anything.
- **A process left stopped.** A crash point stops a process until its action is applied. When the action had to wait for an earlier
  repair, the process stayed stopped for minutes. With one process stopped on each of two nodes, uploads
  waited 20 s for a peer request to time out. Worse, the stopped processes blocked the repair. After its 180 s timeout the injector went on
  and rolled back a second disk, and seed 65 ended with 345 blobs that the nodes reported as lost. The injector now resumes the process
  before it waits, and destroys no more data once a repair has timed out. Seeds 58 and 65 then passed with the same 25 faults each.
- **An overloaded host.** At a load average of 190 on 32 cores, the partition relay starved, etcd held elections for a minute, and one round
  took 75 s, without a violation. The same seed on an idle machine ran all 13 rounds in 107 s. Timings come only from idle machines.

## Failover

In the first runs, receipts resumed within 2 s of every kill, since a closed socket is seen at once. A pause is slower, because only silence reveals it.
With a peer declared unreachable after 1.5 s of silence, the longest gap between receipts was 2.62, 3.08, 3.09 and 3.33 s. In the worst run,
etcd had a new leader after 0.8 s, the blob store gave up on the peer after 1.45 s, and the uploads that had queued took 1.7 s more to yield a receipt.

With 1.0 s of silence, together with the other changes of that hour, the gap was 0.9 to 2.5 s in six runs on machines like those. Three runs on a
slower, overloaded machine gave 2.5, 3.6 and 4.4 s. The timeout was not cut further, because a false suspicion re-encodes every upload of the worker.

One upload waited 9.1 s from its last byte to its receipt: its node was killed just after that byte, and it sent all 80 MB again to a saturated pool.

## Memory

Summed RSS rose by 16% over 200 rounds, which could be a leak. A longer run (3 sites, 3 nodes, 20 rounds of retention) separates the
processes. Values are private resident MiB, summed over the nodes.

| Round | API workers | Core workers | etcd | Maintenance | All, with shared pages |
|---|---|---|---|---|---|
| 100 | 424 | 525 | 145 | 142 | 1,979 |
| 200 | 431 | 564 | 183 | 145 | 2,064 |
| 400 | 440 | 590 | 261 | 148 | 2,183 |
| 800 | 458 | 612 | 250 | 148 | 2,220 |
| 1,200 | 463 | 632 | 252 | 153 | 2,257 |

etcd grows until about round 400 and then oscillates, as expected from a Raft log that is cut after 5,000 entries. In a core worker, most of the early growth was
recycled buffers and free allocator space. From round 400 on, the total grows by 0.03 MiB a node and round, about 3 MiB a day at 96 rounds a day.
Whether that remainder is fragmentation or a small leak is not known. Over three minutes of `soak`, `tracemalloc` found no line of a worker that
gained more than 2 MB. What grew steadily was the cache of verified pieces, which is cleared at 1,024 entries, and the pooled connections.

## Results of release 0.2.0

On one 32-core AMD EPYC machine with other work, at a load average of 60 to 200.

### Crashes and random faults

`benchmarks/faults/fault_campaign.py crash-points` kills a node at each of the 18 named points, one a round. The quorum is every site, so a lost delta
would also skip its round.

`benchmarks/faults/fault_campaign.py random --first-seed 205 --seed-count 6 --faults-per-seed 15` draws one to three faults a round from all ten actions.
They can overlap, while 10 sites rotate, straggle, duplicate, retry and forge.

| Campaign | Nodes | Faults | Rounds | Published | Saved deltas | Violations |
|---|---|---|---|---|---|---|
| `crash-points` | 3 | 18 | 18 | 18 | 108 | 0 |
| `crash-points` | 5 | 18 | 18 | 18 | 180 | 0 |
| `random` | 3 | 60 | 37 | 37 | 347 | 0 |
| `random` | 5 | 30 | 18 | 18 | 173 | 0 |

Every round replayed to the same hash. The script's `--help` lists further campaigns.

### The schedule

`coframe simulate benchmarks/workloads/schedule.toml` runs six rounds at an interval of 60 s on 3 nodes. The leader pauses for 3 s in every 12. Four sites
upload and answer 1 s before each limit, one is silent after its challenge, and one submits stale deltas.

| Figure | One run |
|---|---|
| Gaps between openings | 60.03 to 60.09 s |
| Accepted deltas of the honest sites, the slow ones included | 60 of 60 |

### A slow or frozen node in a burst

`benchmarks/faults/degraded_burst.py --site-count 100 --duration-s 40 --no-replay CONDITION` compares a burst on 5 nodes with the healthy one before it.
Each row is one run, in which every delta was accepted.

| Condition | `burst_s`, healthy and degraded | `ack_p99_s`, healthy and degraded | Uploaded bytes, relative |
|---|---|---|---|
| `slow_link:etcd_leader:1` (1 MB/s from the first byte) | 12.7, 15.1 | 1.4, 6.9 | 1.00 |
| `pause:leader` (after half of the payloads) | 9.9, 9.1 | 0.8, 2.9 | 1.01 |

## Results of release 0.1.0

All nodes and sites of a run shared one 8-core AMD EPYC virtual machine, with TLS on. A `full` delta had 81 MB.

### Crash points

`crash-points` applies a fault at each of the 18 named points, one a round, on 3 and on 5 nodes. The quorum is every site, so a lost
delta would also skip its round.

| Options | Fault at the point | Faults | Rounds published | Violations |
|---|---|---|---|---|
| none | Kill the node | 36 | 36 | 0 |
| `--all-nodes` | Kill every node | 36 | 36 | 0 |
| `--action pause` | Pause it for 4 s; it then continues from the point | 36 | 36 | 0 |
| `--action partition` | Cut it off from the other nodes | 36 | 36 | 0 |
| `--action wipe_disk` | Kill it and empty its disk | 36 | 36 | 0 |
| `--action fill_disk` | Fail its writes | 36 | 36 | 0 |

### Random faults

`random` draws one to three faults a round, which can overlap, while 10 sites rotate, straggle, duplicate, retry and forge.
The table is for `--first-seed 101 --seed-count 28`.

| Nodes | Seeds | Faults | Rounds | Published | Saved deltas | Violations |
|---|---|---|---|---|---|---|
| 3 | 19 | 475 | 272 | 272 | 2,553 | 0 |
| 5 | 9 | 225 | 128 | 128 | 1,182 | 0 |

| `kill` | `pause` | `partition` | `wipe_disk` | `restore_old_disk` | `fill_disk` | `corrupt_blob` |
|---|---|---|---|---|---|---|
| 262 | 108 | 116 | 59 | 63 | 45 | 47 |

41 of the 700 faults came after the last round of their run, and so under no load.

The test suite runs one short seed. `--redundancy full_copies` (seeds 52 to 57) and `--redundancy coded_after_publication` (seeds 58 to 63)
each took 150 faults with no violation.

### Sites that pause and resubmit

`resubmissions` runs 400 sites with uneven links for two rounds on 3 nodes. 120 of them pause for 5 to 15 s. There was no violation.

| Behavior | Sites | Commitments | Combined | Refused |
|---|---|---|---|---|
| `honest` | 280 | 560 | 560 | |
| `straggler` | 40 | 80 | 80 | |
| `duplicate` | 40 | 160 | 80 | 80 `conflicting_commitment` |
| `stale_parent` | 40 | 40 | 0 | 40 `stale_parent` |

### A node fails at peak traffic

`failover --action ACTION --target TARGET --seed N` sends 40 `full` deltas to 3 nodes within 12 s, which about saturates the machine. The fault
comes when half of the bytes are sent, and outlasts the round. The control is a round with one node down from the start.
Each cell lists three runs, in seconds. Every round included all 40 deltas.

| Fault | Longest gap between receipts (target: 3) | The same with no fault | `burst_s` minus the control's (target: 10) |
|---|---|---|---|
| `kill leader` | 1.5, 1.2, 1.0 | 0.9, 1.2, 1.2 | −1.3, −4.4, −6.4 |
| `kill follower` | 1.3, 1.9, 1.5 | 1.1, 1.2, 1.3 | 0.5, −0.8, −18.1 |
| `kill etcd_leader` | 2.3, 2.1, 1.2 | 1.1, 1.2, 0.9 | −3.2, −11.6, 0.1 |
| `pause leader` | 1.7, 2.5, 0.9 | 0.9, 1.4, 1.0 | 1.4, 1.0, 1.9 |
| `pause follower` | 2.0, 1.5, 1.6 | 1.0, 1.3, 1.0 | 2.5, −1.0, 1.4 |
| `pause etcd_leader` | 2.0, 1.7, 1.4 | 0.7, 1.2, 1.1 | 3.6, −0.2, 1.0 |

The last row ran on 8 cores of a larger, shared machine. On a slower one, which the uploads overloaded even with no fault (`burst_s` 22 s,
against 13 to 17 s), the same fault missed the target in two runs of three, with gaps of up to 4.4 s. The control varies widely, from 13 to
34 s. Compared with the round that has no fault, no fault added more than 6.2 s.

### Growth over 200 rounds

`soak` runs 6 sites on 3 nodes, with 6 processes a node. Values are medians.

| Rounds | RSS of all nodes (MB) | Open files | Largest etcd database (MB) |
|---|---|---|---|
| 1-40 | 2,015 | 641 | 0.9 |
| 41-80 | 2,161 | 645 | 1.1 |
| 81-120 | 2,229 | 671 | 1.6 |
| 121-160 | 2,289 | 653 | 1.6 |
| 161-200 | 2,335 | 635 | 1.6 |

Open files are flat, and etcd grows only by each round's header and result. Memory is not yet flat by round 200: it grows by about 0.4 MB a node
and round. `journal/fault-campaigns.md` follows it for 1,200 rounds, where the growth falls to 0.03 MB.
