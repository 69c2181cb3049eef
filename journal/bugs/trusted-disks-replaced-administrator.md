# `--trust-disk` refused a checkpoint in which the administrator was replaced

**Found by:** a model that reviewed [the fix for disks from before a restore](trusted-disks-from-before-restore.md), which caused it.

**How it showed.** Three real nodes were killed in a round that no member had seen, and the pool was restored. There a second administrator revoked the first and a site. Two old nodes then started with `--trust-disk`.
Every site's report failed with "the change would leave the pool without an administrator key", so `reconcile` could not finish, and both revoked members were active. Without the unseen round it finished.

**Cause.** Of a checkpoint from another history and an earlier round than the disks, only the revoked members were merged. The new administrator was not among them, so the whole merge was refused.
The filter also dropped a key that the restored pool had replaced, until its owner sent the certificate.

**Fix.** All members of that checkpoint are merged, as for one of the disks' round. The same run then finished with both revocations, also with old disks that release 0.3.0 had written.

**Test.** `tests/node/cluster/test_old_disks.py::test_the_override_on_disks_with_a_later_round_adopts_the_members_of_a_restore`.

**Cost.** `reconcile` also waits for the sites that only the restored pool had enrolled.

**An intermittent test.** In one run of that file, at a load of about 70, `test_the_override_publishes_nothing_before_the_reconciliation[True]` failed, and its error was not kept. Its last log line was the saved delta of round 2, before any `--trust-disk`. On one loaded core it fails because [a command times out during the recovery](intermittent-tests.md), which the test now awaits.
