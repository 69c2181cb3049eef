# Expired blobs counted as lost after a restore

**IDs:** operator-c 5. **Found by:** a model testing the operator's tools. Its report was lost, so the trigger below was found again from a one-line summary.

**How it showed.** A pool with `retention_round_count = 1` was restored with 0. Its status said "24 blobs are lost".

**Cause.** `nodes/expired_round`, which excuses what an earlier retention has deleted, was in no backup.

**Fix.** The signed part of a backup has that round and the retention. The restore writes the record, and the reconciliation raises it by the rounds that ran after the backup, in which the old nodes went on deleting from the archive. Until then, such blobs count as lost if the backup has no submissions. A backup of an earlier release has neither value.

**Test.** `tests/node/cluster/test_backup.py::test_expired_submissions_are_not_lost_after_a_restore`.

**Cost.** Two optional fields of the manifest, and one metadata key during a restore.
