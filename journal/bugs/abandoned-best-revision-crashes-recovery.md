# A rollback after a discontinuity crashed the core worker

**Found by:** the search of recovery schedules, in seed 500901725.

**How it showed.** A discontinuity abandons revisions whose headers no site has supplied. Before another round ends, the nodes return to older disks. The recovery then raises `IndexError`.

**Cause.** The logged `carryover` still names a best revision of the abandoned chain. Only the recovery that abandoned it ignored that record.

**Fix.** A recovery also ignores a carryover whose best revision is beyond its head. The pool then resumes.
Such a discontinuity needs `pool adopt` in a pool of several regions, as the manual says. The seed passes since the simulated administrator [runs it](../recovery-simulation.md#the-violations-of-the-last-searches).

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_rollback_after_a_discontinuity_ignores_the_best_revision_that_it_has_abandoned`. It repeats that seed, whose timing any change can move.
