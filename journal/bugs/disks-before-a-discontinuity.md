# Disks from before a discontinuity resume the abandoned chain

**ID:** `known 3` of 0.5.0.

**Found by:** the developers; a model that read the journal listed it again.

**How it showed.** After `--abandon-sites` and further revisions, the nodes return to an older snapshot, and the abandoned sites connect before any holder of the later log.

**Cause.** Neither those disks nor those sites name anyone who could hold a later entry.

**Open.** The nodes and the sites are then in exactly the state of a restart with current disks, which must need no operator. So a rule that waits here waits there too. [The design](../witness-enrollments.md) lists the rules that were considered. A restore is safe if the administrator's directory has seen the discontinuity.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_disks_from_before_a_discontinuity_start_no_second_chain`, an expected failure.
