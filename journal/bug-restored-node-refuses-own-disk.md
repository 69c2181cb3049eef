# A restored node refused a directory that it had written

**IDs:** second-pass metadata 3. **Found by:** a model testing the fixes to the metadata store. No release has the bug.

**How it showed.** `data/etcd` was deleted under a running node of a restored pool, as one of its log messages advises. The node took part in the next recovery, but exited at its next start, and called the directory one from before the restore.

**Cause.** Only a start wrote `owner.json`, and a restored node refuses data without one.

**Fix.** A running restored node writes a missing file within half a second. If it is killed in between, the directory must be deleted again.

**Test.** `tests/node/cluster/test_start_state.py::test_a_running_restored_node_claims_a_directory_that_was_created_again`.

**Cost.** A few `stat` calls twice a second.
