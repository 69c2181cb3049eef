# A single node stays up after damage to its open database (open)

- **Found by** a model running [the data sweep](storage-campaigns.md#without-a-selection).
- **How it shows:** after damage to `metadata.sqlite-wal` or `metadata.sqlite-shm`, the node logs `database disk image is malformed` and refuses every request. No wrong record was served.
- **Cause:** the store reports every error of SQLite as transient, so the node never exits, and only a start checks the database and names the remedy.
- **No fix was tried.**
- **Test:** `tests/storage/test_live_damage.py`, expected to fail. It shows the cause; only the sweep's long form shows the node.
