# After the loss of an archive, no new backup could be taken

`third operator 3`. **Found by:** a model testing the operator's tools.

**How it showed.** A pool was restored, and later lost its archive. Every backup into a new directory then failed with "the pool has lost a record of round 1".

**Cause.** A restore left all but two reports only in the archive, although a running node keeps them up to 5% of its capacity. And a backup required every report, so a pool that had evicted any had the same fault without a restore.

**Fix.** A restore places the reports up to that share of `capacity_bytes`, or all if that is unset. A backup counts an older report that a majority of the nodes lacks as missing, and its manifest names the round. So a restore still refuses a backup from which a report has vanished.

**Tests.** `tests/node/cluster/test_backup.py::test_restored_node_keeps_the_archived_reports_that_a_running_one_keeps` and `::test_pool_that_has_lost_an_old_report_can_be_backed_up_and_restored`

**Cost.** One optional field in the manifest. Without `capacity_bytes`, a restored node has all reports until it evicts its excess. The last report is still required.

**Second fix,** after a model testing the change had lost the first report after the expired rounds. A backup of such a pool failed. So did a restore of a complete backup, with `FileNotFoundError`, if the nodes' `retention_round_count` moved that boundary to a lost report.
Both now take the window of the nearest earlier report, which is larger, as a node's retention does. The test is `test_backup.py::test_retention_that_starts_at_a_lost_report_blocks_no_restore_or_backup`.
