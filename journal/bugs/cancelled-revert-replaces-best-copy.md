# A cancelled revert replaced the sites' copy of the best weights

**Found by:** a model testing the [fix for a cancelled revert](cancelled-revert-replaces-best.md). **Status:** fixed in format version 4. In versions 2 and 3 the target does become the best revision.

**How it showed.** The best revision was later than the backup, and the head was worse. The sites trained in one round of a `pool revert`, which was skipped and then cancelled. After a restore, the head was the best revision,
and `pool revert` to the earlier one failed with `not_found`. Without the cancelled revert, the restore recovered it.

**Cause.** The record of a revert's round names its target as the best revision, so each site overwrote `best-weights.bin` before the training. A site copies only weights that it holds, so no later round brought the earlier ones back.

**Fix.** In a revert's round, a site that has a copy replaces it only once that round has published, before it applies the update. Until then, `weights.bin` holds the target.

**Test.** `tests/node/cluster/test_reconciliation.py::test_cancelled_revert_leaves_the_sites_copy_of_the_best_weights`. `test_best_revision_after_the_backup_stays_the_best` fails without the later copy.

**Cost.** The copy delays the download of a revert's update in place of the training. A site that stops during that training, before its commitment, keeps the earlier copy.
