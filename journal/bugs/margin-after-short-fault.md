# A short fault left no failure margin for minutes

**Found by:** a model testing on separate machines (`separate-machines 5` of 0.5.0).

**How it showed.** With 400 sites in three regions, the status allowed no further failure for three rounds after a fault.

**Cause.** Deltas that are saved during a region's fault have full copies. After its return the nodes recoded them one at a time across regions, over a thousand blobs within one pass of the maintenance.
No other round was checked until that pass had ended, and an ended round that is unchecked allows no failure. The data had its full margin throughout. This is from the code and a test; it was not measured with 400 sites.

**Fix.** A check recodes for at most 5 s, and the round's next check continues. `tests/storage/blobs/test_regional_placement.py::test_recoding_after_a_fault_does_not_delay_the_check_of_a_later_round` shows it.
**Cost.** One more listing of the round's pieces for each 5 s of recoding.

**Still open:** the margin's return after the repair of an empty disk, with continuous short rounds.

That has no test, since it is a duration. `ROUND_COUNT=60 benchmarks/cases/references/repair_time.py` exits with 1 on one machine: at 250 ms and with
continuous rounds, the nodes did not all report a complete repair within 40 s of the last shard.
