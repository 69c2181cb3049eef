# One bit of epoch.json rolled the pool back

**IDs:** storage 2. **Found by:** a model testing the stored data.

**How it showed.** `"epoch":1` became 3 in one node's `previous/`. After a restart of all nodes the head was 1, two revisions were issued again, and collection deleted the real rounds' blobs.

**Cause.** Logs are ranked by epoch first, and the file had no checksum.

**Fix.** The file has a checksum, and a founder compares it with the `supervisor/epoch` record, which also covers the files of earlier releases. `nodes.json`, which spreads by its generation, has one in `nodes.hashes`.

As an independent bound, `node/state/rollback_check.py` looks for a report of a round that has not closed in the metadata. It lists the blobs before it reads the metadata, counts only a report whose hash, pool and round match, and skips a restore in progress. It runs before a founding and not after it, because each founding deletes older logs. A single node refuses to start. A rejoining node stays out, aborts the open round, and makes the pool read-only until it passes.

**Test.** `tests/node/cluster/test_damaged_metadata.py`: `test_no_changed_bit_of_an_epoch_file_changes_the_rank_of_a_log`, `test_a_recovery_does_not_start_from_the_damaged_node`, `test_metadata_that_is_older_than_the_blobs_is_never_served`; `tests/node/cluster/test_start_state.py`

**Cost.** Two optional fields in `epoch.json`. An earlier release counts such a disk as empty.
