# `reconcile` after `--trust-disk` revoked a reinstated site again

**Found by:** a model testing the operator's tools.

**How it showed.** It was a lead from reading. On real programs, a site was revoked and reinstated in one round, and another site held the checkpoint from in between. After the recovery from current disks, the first was revoked.

**Cause.** Checkpoints of one round have no order, so every revocation in them applied.

**Fix.** After `--trust-disk`, a revocation is ignored if the disks have a higher `reinstated_round` for the same key. That proves a later reinstatement. A restore is unchanged.

**Test.** `tests/node/cluster/test_old_disks.py::test_the_override_applies_only_a_revocation_after_the_reinstatement`.

**Cost.** None. A reinstatement that does not raise `reinstated_round`, before round 1 has ended or as the second between two rounds' ends, proves no order. [A second fix](trusted-disks-unordered-reinstatement.md) covers those.
