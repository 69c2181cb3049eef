# Slow minorities

cluster 10 to 13 and 27. A model collected them from [the promise check](../promise-check.md). All runs below shared a machine of 32 cores at a load of 65 to 215.

## 11: the others waited for a slow publisher (fixed)

**How it showed.** In the deterministic simulation, node 0 became slow when the round closed. With a slow link, metadata store or processor, the round still ended within 3.2 s, because the reduction's votes
elect such a node. With a report that took 25 s to store, the round ended after 25 s.

**Cause.** The others defer to a publisher for 30 s unless it is elected, and no other node sees its report's write.

**Fix.** A publisher whose report has taken a third of the publication's budget no longer claims the publication, and continues. The others' ranks count again from then, so they do not all start at once.

**Test.** `tests/deterministic/test_node_faults.py`, case `publisher_with_a_slow_report`. **Cost.** A second reduction whenever a report takes over 5 s, at the default interval.

## 12: a slow link on etcd's leader (fixed during a change of the nodes)

**Cause.** The leader's pause was off during a change, which can last for hours, because nodes that had not yet started would have counted as blocked. Found by reading; shown only in a unit test.

**Fix.** During a change, only etcd's voters count. **Test.** `tests/node/test_step_down_rule.py`. **Cost.** The pause of up to 8 s can now also occur during a change.

The 9 s until the leadership has moved are a stated limit, and the round's time stops or is credited meanwhile. The pause also fires if one of three nodes is down and another is slow; no majority works then, so that was left.

## 10: votes without an age (reproduced and fixed)

`campaign links` on 7 nodes passed ten consecutive runs with its limits unchanged: seeds 44, 43, 45, 44, 46, 47, 44, 48, 49 and 44. Each accepted all 84 honest deltas, and the longest time between openings was 40.7 s of 40.
The first three ran before the fixes of 11 and 12. So the election was not rewritten: without a failing run, nothing could show that a new rule is better. Ten runs do not prove that no such case is left.

A model testing these fixes then reproduced it on 3 nodes with the `full` preset. One link had 0.1 MB/s for 20 s, and 0.2 to 4 s before the close another had instead. Four rounds ended 11.5, 6.8, 13.8 and 16.0 s
after the deadline, at a load of about 90; the default budget is 15 s. Without the first slow link they ended after 2.2, 6.2, 3.4 and 6.1 s, at a load of 30 to 60.

**Cause.** The plan omits the recovered node, and a bare majority has no reference for its stripes. So only the probes can find the new slow node.

- **Fixed.** A recovery probe waited up to 5 s for its reference, which was the new slow node, and delayed that node's own check. It now waits only as long as its result needs. The four rounds then took 8.1 to 9.6 s, at a load of 13 to 50.
- **Fixed.** If the reduction saturated the slow link, three probes each ran to their timeout of 2 s. If the reference is itself a suspected node, the two repetitions now end as soon as they have failed.
  In virtual time, the detection takes at most 5.0 s instead of 8.5 s. The real rounds were not measured again. A lost connection still starts the probes again.

**Test.** `tests/deterministic/test_probe_timing.py`. **Cost.** While a node is suspected and the others are a bare majority, a pause that outlasts the first probe's 2 s by about 0.5 s makes the paused node the suspected one, which is 27.

**Review.** A model that did not write the last fix found its test unchanged but for the removed mark. `campaign links` then passed once each on 3 and 5 nodes, with at most 40.2 s between openings.
On 3 real nodes, while node 0 suspected node 1, a pause of 4.5 s made it suspect node 2 in both trials, and three pauses of 1.5 s in one of three. It had cleared both nodes 18 s later.

## 13: a slow link with a slow disk (no bug of the nodes: only a starved relay of the simulator shows it)

| Run | Result |
|---|---|
| `double-faults.toml` | Stopped by the run's own 10-minute timeout in round 9. Round 1, which has no fault, took 137 s, and round 3 took 54 s. Each of 8 rounds accepted all 14 honest deltas. |
| The same again | **Failed** the schedule: round 4 opened 115.7 s after round 3. All 126 honest deltas were accepted, and no other check failed. |
| The same by another model, at a load of 55 to 80 | Passed every check: 126 of 126, and at most 40.2 s between openings |
| 5 nodes in network namespaces, 0.1 MB/s on the link of etcd's leader and on another node's disk, four times for 36 s | Passed: 70 of 70, and at most 40.3 s between openings |

In the failed round, every node lost every peer, also on links without a fault, and the simulator ended the 36 s faults after 44.7 s. So its one event loop, which relays all traffic between the nodes, was starved.
That workload cannot judge the schedule on a loaded machine. Release 0.3.0 was not run beside it. Its run lost 4 honest deltas in this state, and these lost none.

## 27: healthy nodes count as slow (no bug)

Being slow only moves work and sites to other nodes, and only while those are a majority. No revision depends on it, and a site that must leave such a node now gets its time back, as does a site that was withholding its answer there. It was not measured again.
