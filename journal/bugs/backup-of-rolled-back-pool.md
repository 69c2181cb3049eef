# A backup of a pool on old disks replaced the good one

**Since 0.5.0** the [pool log](../pool-log.md) replaces the mechanisms and tests below. A pool on old disks gives no backup until its sites have answered.

**Found by:** a model testing the operator's tools.

**How it showed.** The nodes started from a snapshot with round K open. A site's proof stopped the pool, which aborted round K and advised a restore. A `pool backup` ran first, and replaced the manifest with one in which K was aborted, although K had published. `restore` and `reconcile` succeeded. From then on every replay failed, and every new backup exited 0 but could not be restored.

**Cause.** `pool backup` checked only for a pending restore, not for other read-only states. The reconciliation compared the first recovered revision with the stored results only after `--trust-disk`. `pool backup` did not run `check_chain`, which `restore` does.

**Fix.** After it has read the history, `pool backup` asks whether the pool is read-only. If so, it replaces no manifest. A backup into a new directory still works, because it is the only remedy of an operator without an earlier one; it omits the aborted round. Every reconciliation makes the comparison, and every backup checks its chain. `pool status` no longer says "Nothing is lost" of a read-only pool.

**Limits.** If the rollback is not detected, or the command is of a release before 0.4.0, a backup that has no round after the snapshot is still replaced. `reconcile` then refuses it, and needs an earlier copy. It also refuses if a site supplies a revision whose round an earlier restore has given up.

**A check of the chain cannot remove that limit.** Every update already requires the backup's results, which include the head's hash, to be a prefix of the pool's. In one run on real processes with an undetected rollback, a backup from after the snapshot was refused and one from before it was updated. The old disks continue the older backup's chain exactly as a restarted pool does.

**Test.** `tests/node/cluster/test_backup.py`: `test_pool_that_stops_after_a_rollback_replaces_no_backup`, `test_backup_of_old_disks_never_gives_a_contradictory_history`, `test_backup_refuses_a_history_that_a_restore_would_refuse`, and `test_undetected_rollback_replaces_no_backup`, whose older backup is an expected failure.

**Cost.** One more request, and one more check of the chain's signatures, for each backup.
