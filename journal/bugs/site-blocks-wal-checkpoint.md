# A site kept a recorder from checkpointing its SQLite bag

**IDs:** clients-f 2. **Found by:** a model testing the clients and connectors.

**How it showed.** A `.db3` in WAL mode was closed and compressed while a site ran. The compressed file had 4,000 of 4,600 frames; the rest stayed in the orphaned `-wal`.

**Cause.** A read-only connection in WAL mode holds a shared lock until it closes, and the site cached its connections. A recorder checkpoints at its close only with the exclusive lock.

**Fix.** `F_GETLK` shows whether another process has the file open. Such a file is read as immutable, which takes no lock. Otherwise the write-ahead log is read, with one connection for each query.
Short connections alone were rejected, because a recorder can close during a query. The first test below closes it there.

**Tests.** `tests/logs/test_wal_bags.py`. Their recorder uses Python's `sqlite3`; rosbag2 itself was not run.

**Cost.** An open bag's messages after its last checkpoint, about 4 MB by SQLite's default, wait for a later rescan. A killed recorder's log is opened again for each block, and its messages are unreadable while another process has the file open.
