# A restored node refused a directory that it had written

**IDs:** second-pass metadata 3. **Found by:** a model testing the fixes to the metadata store. No release has the bug.

**How it showed.** `data/etcd` was deleted under a running node of a restored pool, as one of its log messages advises. The node took part in the next recovery, but exited at its next start, and called the directory one from before the restore.

**Cause.** Only a start wrote `owner.json`, and a restored node refuses data without one.

**Fix.** A restored node writes `creator.json` before it starts a log in a directory without an owner, and its next start accepts that file. For `data/` and `data/blobs/` it does so within half a second.
The first fix only polled, so a kill in between left the bug. It also wrote `owner.json` itself, which made maintenance take the mount point of a detached blob volume for the volume.
A kill within half a second of the loss of `data/blobs/` is no bug: the node has then lost that volume, and the remedy for that, an empty one, is the one that the refusal names.

**Test.** `tests/node/cluster/test_start_state.py::test_a_running_restored_node_claims_a_directory_that_was_created_again` and `test_a_restored_node_claims_its_etcd_directory_before_it_writes_a_log`.

**Cost.** A few `stat` calls twice a second.
