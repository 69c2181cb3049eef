# Disks from before a discontinuity resume the abandoned chain

**ID:** `known 3` of 0.5.0.

**Found by:** the developers; a model that read the journal listed it again.

**How it showed.** After `--abandon-sites` and further revisions, the nodes return to an older snapshot, and the abandoned sites connect before any holder of the later log.

**Cause.** Neither those disks nor those sites name anyone who could hold a later entry.

**Fix.** [A time rule](../silence-period.md): a discontinuity waits until all earlier disks are too old to resume without the administrators. It was first rejected for its cost, which that entry lists.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_disks_from_before_a_discontinuity_start_no_second_chain` and `::test_restart_needs_an_administrator_only_after_an_hour`.
The first was an expected failure that required the abandoned sites to publish after the rollback. It now requires the pool to wait, and then to continue the new chain with all sites.
