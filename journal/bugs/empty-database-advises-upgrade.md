# A node with an empty database advised an upgrade

- **Found by** a model testing [the exit on a damaged database](damaged-database-keeps-node-up.md).
- **How it showed:** after `metadata.sqlite` was truncated to 0 bytes, a single node refused to start with `upgrade Coframe on this machine` (two runs).
- **Cause:** schema version 0 got the message for a later release's database.
- **Fix:** the message says that the file is empty or damaged.
- **Test:** `test_empty_file_is_reported_as_damaged` in `tests/storage/test_live_damage.py`.
- **Cost:** none.
