# The reconciliation took an unreachable archive for an empty one

**Found by:** a model testing the operator's tools.

**How it showed.** A revert to revision 6 was pending when the nodes were lost, and only the archive had those weights. It was not mounted during `pool reconcile`, which succeeded and changed the target to revision 3, the backup's head. The same code chooses the head's weights and the best revision.

**Cause.** The copy from the archive suppressed every `RefusalError`, including `ArchiveUnavailableError` and a failed write.

**Fix.** Both now fail the attempt, which can be repeated. A blob that the archive reports as missing still counts as lost, even while a node is down.

**Test.** `tests/node/cluster/test_backup.py::test_reconciliation_waits_for_an_unreachable_archive`.

**Cost.** If no site has supplied the weights, the reconciliation needs the archive to answer, or `archive_url` to be removed.
