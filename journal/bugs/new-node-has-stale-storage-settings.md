# A new node got outdated `[storage]` settings

**IDs:** operator-c 2. **Found by:** a model testing the operator's tools. Its report was lost, so the trigger below was found again from a one-line summary.

**How it showed.** The pool directory had `retention_round_count = 1`, and node 1 had since been set to keep all rounds. Its replacement started with 1, and the pool deleted 24 of 36 blobs.

**Cause.** `replace-node`, `add-node` and `restore` copy `node.toml` from the pool directory, which misses every edit on the nodes' machines.

**Fix.** The first two ask the pool for its retention, write the longer of both, and say so. Without an answer they write 0, which keeps all rounds. They refuse a copy with another `archive_url`. A backup records the retention, and a restore with an archive refuses a shorter one. Without an archive the backup keeps what the restore leaves out.

**Tried or rejected.** Copying the whole table from a node would send the archive's keys through the API. Backups of earlier releases do not record the retention, so their restore still relies on the pool directory.

**Test.** `tests/administration/test_node_replacement.py::test_new_node_keeps_every_round_that_the_pool_keeps`, `test_move_with_another_archive_is_refused_before_its_request`, `tests/node/cluster/test_backup.py::test_restore_gives_up_no_blob_of_the_archive`.

**Cost.** One endpoint and one field of the backup. `replace-node` waits up to 10 s for a pool that is down. After that, or with nodes of 0.3.0, nothing expires until the operator sets the value again.
