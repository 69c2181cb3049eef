# `--trust-disk` still revoked some reinstated sites again

**Found by:** the model that wrote [the first fix](trusted-disks-repeat-revocation.md), from reading. A reviewing model reproduced it, and found the case of `--reissue`.

**How it showed.** A site was revoked, and then reinstated before round 1 had ended, for the second time between two rounds' ends, or by `enroll --reissue`. Another site held the checkpoint from in between. After the recovery from current disks, the first was revoked.

**Cause.** The first fix took the order from `reinstated_round`, which none of these raises.

**Fix.** The write that lifts a revocation also stores the record's generation under `member_reinstatements/NAME`, and a checkpoint has that value for each revoked member. After `--trust-disk`, a higher value on the disks proves a later reinstatement. A read-only pool lifts no revocation, so the recovery cannot raise it. The plain generation would not do, since adopting keys raises it.

**Test.** `tests/node/cluster/test_old_disks.py::test_the_override_applies_only_a_revocation_after_the_reinstatement`.

**Cost.** One more key for each reinstated member, one field in a checkpoint, and one metadata read for each checkpoint of a pool with a revoked member. For a checkpoint or a reinstatement by a node of 0.3.0, only the first fix applies.
