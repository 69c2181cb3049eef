# `--trust-disk` on disks from before a restore lifted a later revocation

**Found by:** a model that reviewed [the fix for reinstatements](trusted-disks-unordered-reinstatement.md).

**How it showed.** A site was revoked and reinstated, the pool was restored from a backup, and the site was revoked again. Two of the three old nodes then started with `--trust-disk`. After `reconcile` the site was active, although a member had supplied a checkpoint with the revocation.

**Cause.** The recovery compared the reinstatement generation of the disks with the checkpoint's. A restore starts those counters again, so they do not order two separate histories.
Also, a checkpoint of an earlier round than the disks was ignored. That lost any revocation, if the restore had not known of the disks' newest round.

**Fix.** Each reconciliation adds its random ID, and those of the newest checkpoint, to the key `restore_ids`, which checkpoints carry. A reinstatement on the disks overrules a checkpoint only if the disks have all its IDs and it has no later position.
Any other checkpoint's revocations apply, whatever its round. The position alone is not enough: the old nodes may have had settings or a round that the restore never saw.

**Test.** `tests/node/cluster/test_old_disks.py::test_the_override_on_disks_from_before_a_restore_keeps_a_later_revocation`.

**Cost.** One key, 67 bytes in a checkpoint for each reconciliation, and one more metadata read for each checkpoint. Where two histories have no order, a reinstated member is revoked again, and `reconcile` names it.
A reconciliation by 0.3.0 stores no ID, so only the position shows it.

**Review.** A model that did not write the fix found no existing test changed. On real nodes, the revocation also survived when 0.3.0 had run both the old pool and the restore. It found [one new bug](trusted-disks-replaced-administrator.md).
