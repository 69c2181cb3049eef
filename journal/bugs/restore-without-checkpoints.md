# The restore of a 0.2.0 pool silently lifted a revocation and a pause

**IDs:** operator-e 1. **Found by:** a model testing the operator's tools.

**How it showed.** After its backup, a 0.2.0 pool raised its quorum, paused and revoked a site. After the restore `reconcile` exited 0, and a round opened with the old quorum and that site.

**Cause.** Up to format version 2 a site's roster counted as a checkpoint. A roster has no settings, and no revocation after its round's opening. If no round had opened since the backup, the backup itself counted as current, although 0.2.0 records a later change nowhere.

**Fix.** A roster never replaces a checkpoint, and a backup of format version 1 or 2 needs one even for its own round. Without it `reconcile` stops and says what to repeat; after `--keep-members` the pool is paused. The roster still supplies keys and names the absent sites.

**Test.** `tests/release/test_upgrade.py::test_restore_of_a_release_without_checkpoints_asks_for_the_later_changes`.

**Cost.** Every restore of a pool that ran 0.1.0 or 0.2.0 needs `--keep-members` and `pool resume`. Two earlier tests of such restores now pass that option.
