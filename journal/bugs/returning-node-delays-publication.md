# A returning node delays a healthy region's publication

**IDs:** partial-faults 4 and review 12 of 0.5.0. **Found by:** a model testing partial faults, and one reviewing the design.

**How it showed.** With 400 sites, a flapping region held the publication for 60 s, although the two others were healthy.

**Cause.** A node has one sum, and any other node could make it rewrite that sum, from a view that might be partial or stale.

| Path | Fix |
|---|---|
| The leader chose a region's plan, and counted its own cut link as that region's failure. After three, it asked for subsets. | A node answers with the plan that it runs or has finished. After a failure of its own it still takes its own selection, until the third attempt. Only a dispute or a full disk repeats a result. |
| A partner with another plan asked for stripes | They are refused while a plan with other nodes runs. |
| A standby that missed a region asked for an export, of a subset of the nodes | The exporter waits until its own selection has the standby, and divides the deltas itself. |
| An export held the sum's lock while it waited for its partner, and outlived its requester | It waits without the lock, and ends with its last request. An import also downloads without the lock. |
| An adjustment holds the lock while it reads blobs from other nodes | The publication preempts it. |
| A plan that had timed out kept rewriting the sum | A stripe's task ends with its last waiter. |
| The returning node had rank 0, and the others left the publication to it for up to 30 s | Checking nodes rank first, and wait for no publisher outside the checking regions. |
| A leader that was cut off repeated `/result` every 0.3 s | It waits until it is available. |

**Options that lost,** by reasoning:

- *Rank a node last for some seconds after its return.* After an election every node has just returned. The selection already says who has followed the round.
- *Export a snapshot, and let the standby correct it.* The healthy sum would never change, but the standby would fetch each payload of the difference twice, over the slowest link.
- *Let the second plan wait for the first.* Two nodes of a region of three can then wait for each other.

**What failed.** With the lock released, the share keeper put the removed deltas back while the export waited for its partner: 20 changes of the sum instead of 12. It now skips its turn during an export.
An export that began right after the exporter's stripe still competed with its validation, hence the further second for a standby that is not selected.

**Cost.** An export for a region that is overdue or disputed, but not lost, begins up to 1 s later. In a pool of one region the leader still chooses the plan, because its size decides how many results must agree.

**Tests.** `tests/deterministic/test_returning_publication.py`, and the tests of a hung peer and of preemption in `tests/node/test_accumulator.py`. They replace two expected failures, which mocked the old internals.

**Measured** on four cores of a shared machine, once each. The report's script and its control exit 0, with no rebuild. In `slow-regions.toml` (42 sites), with the other fixes for slow regions:

| Region a | From the close to the commit, s | `overhead_s` | Its excess over the lost region's |
|---|---|---|---|
| Lost | 0.65 | 7.0 | |
| Slow | 0.67 | 10.1 | The last site's third answer took 4.1 s instead of 1.8 |
| Region b slow instead | 0.51 | 6.1 | |
| One link slow | 0.68 | 5.9 | |
| Cut off for 6 s in every 15 | 0.66 | 10.3 | A cut began at the last receipt, and the slowest downloads took 4.8 s instead of 2.0 |

So the publication no longer depends on the fault, but two rounds missed the goal of 2 s above the lost region's `overhead_s` by about a second.
