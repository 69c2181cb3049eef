# A short fault left no failure margin for minutes

**Found by:** a model testing on separate machines (`separate-machines 5` of 0.5.0).

**How it showed.** With 400 sites in three regions, the status allowed no further failure for three rounds after a fault.

**Cause.** Deltas that are saved during a region's fault have full copies. After its return the nodes recoded them one at a time across regions, over a thousand blobs within one pass of the maintenance.
No other round was checked until that pass had ended, and an ended round that is unchecked allows no failure. The data had its full margin throughout. This is from the code and a test; it was not measured with 400 sites.

**Fix.** A check recodes for at most 5 s, and the round's next check continues. `tests/storage/blobs/test_regional_placement.py::test_recoding_after_a_fault_does_not_delay_the_check_of_a_later_round` shows it.
**Cost.** One more listing of the round's pieces for each 5 s of recoding.

## After the repair of an empty disk

`ROUND_COUNT=60 benchmarks/cases/references/repair_time.py` exited with 1: at 250 ms and with continuous rounds, the nodes did not all report a complete repair within 40 s of the last shard.

**Cause.** Each pass read the pool's progress with about ten linearizable reads. A node's counts then changed only every 6 to 18 s, and most reports came just after it had found the next ended round, still unchecked.

**Fix.** The progress comes from one snapshot, in three such reads. `tests/node/test_ledger_catalog.py::test_progress_takes_three_linearizable_reads` counts them. It costs nothing.

One run each, on 4 cores of a shared machine, sampled every 5 s from the node's start:

| Rounds | Code | Last shard | All three report a complete repair at once |
|---|---|---|---|
| 40 | Before | 105 s | 135 s |
| 40 | After | 65 s | 105 s |
| 60 | After | 90 s | 125 s, so the case passes |

**Still open.** The repair ends sooner, but the time from its end to the margin did not fall. The first check of an ended round waits for the running pass, and takes four more linearizable reads. A node allowed no failure for 4 to 20 s at a time,
while a round ended every 14 s. That has no test, since it is a duration.

Counting a round as safe before its first check was rejected: the margin would then rest on no evidence. Not tried: a snapshot in `find_derivation`, and starting that check beside the pass.
