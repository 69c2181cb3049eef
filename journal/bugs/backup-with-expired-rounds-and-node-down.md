# With a retention window, `pool backup` failed while a node was down

**Found by:** a model that reviewed [the fix for backups after a rollback](backup-of-rolled-back-pool.md), which did not cause it.

**How it showed.** A pool of three nodes had `retention_round_count = 2`, and a backup that lacked the submissions of four expired rounds. One node stopped, and the pool went on publishing.
`pool backup` then exited 1, both for that backup and for a new directory: `cannot rebuild the submission blob HASH: 2 of 3 nodes answered, with 0 pieces`. So the backup gets no new round while the pool has no failure margin.

Release 0.3.0 fails in the same way. Without retention, both commands succeed.

**Cause.** Each run requests submissions that the backup lacks, also those of expired rounds. `fetch_blob` gives `not_found` only if every node answers, and `_BlobCopier._download_blob` tolerates only `not_found`.
The signed backup state has `expired_round`, which the copier does not use.

**Fix.** A submission of a round up to `expired_round` counts as missing if its download is `unavailable`. That run requests no further expired submission, and the next one asks again.

**Test.** `tests/node/cluster/test_backup.py::test_backup_with_expired_rounds_succeeds_while_one_node_is_down`.

**Cost.** One retry timeout in each such run. The cases that `expired_round` does not cover have [another fix](backup-with-missing-blobs-and-node-down.md).
