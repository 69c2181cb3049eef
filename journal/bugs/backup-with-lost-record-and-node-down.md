# After some restores, every `pool backup` failed while one node was down

**Found by:** a model testing the operator's tools.

**How it showed.** One `configure --validation-logs`, or three other `configure` commands, ran between a backup and the pool's loss.
With one of the restored pool's three nodes down, each backup exited 1 with `cannot rebuild the record blob`.

**Cause.** A recovered revision named a record that the restore had lost, and the backup tolerated `unavailable` only for expired submissions.

**Fix and cost.** Those of [the backup of deleted blobs](backup-with-missing-blobs-and-node-down.md). Both cases then exited 0 on three real nodes.

**Test.** `tests/administration/test_backup_with_node_down.py::test_record_that_a_restore_lost_does_not_fail_the_backup`.
