# etcd across regions, and a region's loss

## The leader that paused itself

Since 0.6.0 no leader pauses; see [the rules on top of Raft](etcd-rules.md).

A leader behind a congested link keeps its followers through Raft heartbeats, while nobody can read through it. So its supervisor paused it when a majority of the supervisors was silent or had no quorum.
After the loss of two nodes, one more slow probe made that majority. The two other voters could elect nobody, and the pool had no quorum until the pause ended.

| Rule | Verdict |
|---|---|
| Count only supervisors that answer | A congested link silences them too, so the original fault would return. |
| Ask the core worker's failure detector | The rule exists for the case in which heartbeats fail. |
| **Pause only if Raft has heard a majority of other voters during the stall** | Chosen. etcd's `etcd_network_peer_received_bytes_total` shows it for each member. It is the same evidence that keeps the leader in office. |

`test_leader_keeps_running_if_the_other_running_voters_are_no_majority` fails without it, and the earlier test of a congested leader still passes.

## Timeouts

The supervisor measures round trips with its status requests, since it must start etcd before any core worker runs. A request that is late continues in the background: on a new connection it takes three
round trips, so above 330 ms the fixed timeout of 1 s would have ended every attempt. A pool with links of 300 to 450 ms now starts, and survives a region's loss.

The election timeout is at least three round trips, not the ten that etcd's guide suggests. By arithmetic, with pre-vote, two candidates split the vote only if they start within half a round trip. At 250 ms, a longer timeout lowers that
chance, but lengthens each attempt as much; ten round trips would alone take 2.5 to 5 s. A longer timeout for the remote member alone does not help, since it refuses to vote until its own timeout has passed.

The quorum probe gets four more round trips: a read can wait for the previous one, and each goes to the leader and on to a majority.

## The leader's place

A write takes the round trip to the leader, and the leader's to a majority. With regions of 2, 2 and 1 nodes and links of 70, 150 and 250 ms, the mean is 128, 148 or 310 ms. A leader hands over only for a factor of 1.5, so
it leaves the remote region, but does not move between the two others, or during the loss of one. We did not measure this change alone.

## Measurements

`benchmarks.rounds.region_rounds failover`: 48 `small` sites arrive over 16 s, and a region of two nodes is paused (rounds 1 and 2) or killed (3 and 4) after a quarter of the bytes. Real TCP, on four cores of a busy machine.

| Version | `max_receipt_gap_s` | `round_s` | Pauses of the leader | Changes of a member's status |
|---|---|---|---|---|
| 0.4.0 | 9.6, 1.5, 14.2, 1.5 | 39, 31, 50, 29 | 2 | 65 |
| This entry's changes, with the old blob limits and CUBIC | 2.3, 2.0, 4.3, 1.8 | 33, 27, 32, 25 | 0 | 29 |
| Also [the failure detector](failure-detector.md) and the new publication | 3.1, 2.6, 2.2, 1.4 | 22, 21, 24, 20 | 0 | 18 |
| The same, with the later changes of the upload path | 3.8, 2.9, 2.5, 2.2 | 22, 20, 25, 21 | 0 | 19 |

In the third row the lost region held etcd's leader each time, and the first new receipt came 2.6, 2.5, 2.2 and 1.3 s after the fault; in the fourth, after 3.1, 1.9, 2.5 and 2.2 s. Each row is one run.

`other-faults`, with 18 sites, one run. A healthy round took 10.7 s.

| Region a or b | `round_s` | First new receipt, s |
|---|---|---|
| Is cut off, and still reaches its sites | 14.4 | 3.0 |
| Is killed after the last answer | 14.5 | |
| Returns with empty disks | 14.7 | 2.9 |

Its two nodes served again 13 to 22 s after their start. In a young cluster about 10 s of that pads etcd's log, 32 entries to a round trip.

## Alternated with release 0.4.0

`region_rounds`, at b46adaea, three times in turn on an otherwise idle machine. The five workloads ran side by side, on 9, 9, 6, 6 and 2 cores. Every run that ended had a clean checker and a matching replay.
The figures are from the second round, on warm connections, and for `round-trips` from rounds 3 to 5.

| Measure | 0.4.0 | 0.5.0 | Goal |
|---|---|---|---|
| `burst`: `round_s` | 19.5, 19.8, 19.7 | 6.5, 4.5, 5.8 | A third: met |
| The same in the first round | 25.7, 26.4, 25.5 | 8.1, 7.1, 7.9 | Met |
| `publish_s` | 5.0, 4.5, 4.4 | 1.0, 1.0, 1.5 | 2.5: met |
| `three-nodes`: `round_s` | 20.3, 18.9, 20.2 | 4.5, 4.8, 4.6 | |
| With 0.1% loss | No run ended within 230 s | 4.7, 5.7, 5.0; no slow node | 1.5 times: met |
| Its bytes, against no loss | | 1.03, 1.00, 1.00 | 1.1: met |
| `round-trips`: the slowest site's requests, in round trips of 200 ms | 33 to 48 | 12.9 to 13.4 | 10: **missed** |
| `region-killed`: `max_receipt_gap_s` | 2.9, 2.1, 2.4 | 2.2, 1.8, 2.4 | 4: met |
| Its `round_s` | 37.8, 33.7, 40.3 | 18.7, 16.8, 19.2 | 1.5 times a healthy round: **missed** |

The killed round takes 2.3 to 2.4 times its own run's first round, and 2.9 to 3.7 times a warm one. Its slowest submission takes 13 to 15 s: after the election, every piece and every write crosses the link of 250 ms and 200 Mbit/s.
The round trips include the CPU time of three nodes on two cores; an earlier run had 11.5. The round trips to a site, the interrupted upload and the site with 3 Mbit/s were not alternated.
