# A single node stayed up after damage to its open database

- **Found by** a model running [the data sweep](../storage-campaigns.md#without-a-selection).
- **How it showed:** after damage to `metadata.sqlite-wal` or `metadata.sqlite-shm`, the node logged `database disk image is malformed` and refused every request. No wrong record was served.
- **Cause:** the store reported every error of SQLite as transient, so the node never exited. Only a start checked the database and named the remedy.
- **Fix:** a process that reads a malformed, truncated or unreadable page sets a byte in `metadata.sqlite-revision`. The supervisor polls it, drops its cached pages, and checks the database's structure and revision.
  Only if that check fails does the node exit, with the path, the cause and the remedy.
- **The exit must not checkpoint.** SQLite's last connection copies the WAL into the database by the WAL index, and deletes the WAL. With a damaged index, that destroyed a database that a restart would have recovered.
  The supervisor therefore keeps a read-only connection open until it has exited.
- **The first version missed** a file of 0 bytes, which SQLite opens without an error, with schema version 0. The test on a real node then failed in 2 of 5 runs. That version number now also requests a check.
- **Not chosen:** a periodic check. It would stop a node for a page that no request needs, while that node can still make a backup.
- **Tests:** `tests/storage/test_live_damage.py`, and `test_single_node_exits_with_the_remedy_after_damage_to_its_open_database` in `tests/node/cluster/test_data_sweep.py`.
- **Cost:** one read of a small file each second.
- **Unchanged, by reading:** a record that fails its checksum in a well-formed page is refused by name, and the node runs until its next start. A stop by `SIGTERM` before any process has met a damaged index still checkpoints.
