# Each restart of all nodes waits for two thirds of the sites, or for all at a quorum of 1

**ID:** `known 44` of 0.5.0.

**Found by:** the developers; a model that read the journal listed it again.

**How it showed.** With current disks and one of two sites stopped, the pool stays read-only.

**Cause.** The nodes cannot tell current disks from a snapshot, and the absent site may be the only holder of a revision.

**Open.** Resuming earlier would fork the chain after a rollback. It needs evidence that a disk is current, such as a monotonic counter outside it. No fix was attempted.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_restart_with_current_disks_needs_only_the_quorum_of_a_round`, an expected failure.
