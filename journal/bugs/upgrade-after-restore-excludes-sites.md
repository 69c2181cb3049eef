# After a restore, `pool upgrade` shut out running sites without `--force`

**IDs:** operator-d 2. **Found by:** a model testing the operator's tools. Its script was lost, so the trigger below was found again from a summary.

**How it showed.** A site of release 0.3.0 took part in the two rounds after a backup, and `pool upgrade` refused because of it. After a restore from that backup, the same command succeeded.

**Cause.** An old site blocks the upgrade only if one of the last 96 reports lists it. The report of a lost round is a placeholder that lists nobody, so a site whose recent rounds were all lost counted as idle. Whether the restored pool had learned its release made no difference: an unknown release counts as old.

**Fix.** If one of those rounds is lost, no site counts as idle. The repetition of a lost upgrade is unchanged, because `reconcile` records the lost rounds only after it.

**Test.** `tests/node/cluster/test_upgrade_after_restore.py::test_site_that_may_have_taken_part_in_a_lost_round_blocks_an_upgrade`.

**Cost.** For 96 rounds after a restore, a site that is gone or has not connected since needs `--force` or a revocation.
