# `pool reconcile` forked the chain

**IDs:** operations 1, node-changes 6. **Found by:** a model testing the operator's tools, and a model testing node changes.

**How it showed.** It exited 0 at an old head, and the pool signed a second revision with the same number.

**Cause.** It waited only for sites that the restored pool listed as active. A site that was invited or revoked at the backup may have published since, and a revoked site could not report.

**Fix.** It waits for every unrevoked site, for each that the newest checkpoint lists as unrevoked, and for the revoked ones while the chain ends before the checkpoint's `head_revision`. A revoked site may send pool-signed data during a restore. Only `pool revoke` on the restored pool ends the wait. Rejected: ordering revocations by a new `key_change`, which would outrank the certificate of a rotated key.

**Test.** `tests/node/cluster/test_reconciliation.py::test_site_that_was_invited_at_the_backup_is_awaited`, `tests/node/cluster/test_reconciliation.py::test_revoked_site_that_holds_the_head_is_awaited_and_supplies_it`.

**Cost.** A site that never joined must be revoked, and reinstated afterwards. The checkpoint has three new fields, so only release 0.4.0 or later reads a new one. The chain [still forks](restore-reuses-revision-number.md) if no surviving checkpoint has a revision and its only holder is given up or unknown.
