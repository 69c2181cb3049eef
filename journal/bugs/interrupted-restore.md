# A killed `pool restore`, `reconcile` or `upgrade` could not be completed by a repetition

**Found by:** a model testing the operator's tools.

**How it showed.** A repeated `restore` refused its own output as not empty. By reading, and then in tests: a `reconcile` that was interrupted after its last write failed with "already reconciled", and never said that the pool was paused or what to repeat. Neither it nor a repeated `upgrade` stored the administrator's checkpoint.

**Cause.** None of them could tell its own earlier run from another state.

**Fix.** `restore` marks its output as incomplete. A repetition replaces that output, unless it is of another pool, is the source, or has a node that runs or has served. `reconcile` keeps the progress in the credentials directory, and a repetition prints the same result. Both it and `upgrade` then store the checkpoint.

**Test.** `tests/node/cluster/test_restore.py::test_interrupted_restore_can_be_repeated`, `tests/node/cluster/test_restore.py::test_interrupted_reconciliation_can_be_repeated`, `tests/node/cluster/test_restore.py::test_repeated_upgrade_stores_the_checkpoint`.

**Cost.** A repeated restore copies all blobs again. After a kill between the deletion of the marker or record and the exit, the work is complete, and a repetition is refused.
