# Each restart of all nodes waits for two thirds of the sites, or for all at a quorum of 1

**ID:** `known 44` of 0.5.0.

**Found by:** the developers; a model that read the journal listed it again.

**How it showed.** With current disks and one of two sites stopped, the pool stays read-only.

**Cause.** The nodes cannot tell current disks from a snapshot, and the absent site may be the only holder of a revision.

**Open.** No rule can fix it. Take a snapshot, let only the absent sites make a revision final, and roll back: the nodes and the running sites then hold the same bytes as after this restart.
A rule that resumes here forks there, which the mutation `disjoint_quorums` shows for R = n − W. The age of the disks does not help, since a snapshot can be seconds old. The two thirds above n − W + 1 buy the [slack](small-pools-have-no-slack.md).
It would take a counter outside the disks, such as a TPM's, that every append increments.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_restart_with_current_disks_needs_only_the_quorum_of_a_round`, an expected failure.
