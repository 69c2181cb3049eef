# A majority that resumes from memory snapshots runs no recovery

**ID:** `known 7` of 0.5.0.

**Found by:** the developers; a model that read the journal listed it again.

**How it showed.** It serves its old head until a site with a later log connects.

**Cause.** Only a start begins a recovery.

**Open.** No fix was attempted. A node could treat a jump of the wall clock, or a new VM generation ID, as a start. Neither is certain to precede its first reply.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_nodes_from_memory_snapshots_serve_no_old_head`, an expected failure.
