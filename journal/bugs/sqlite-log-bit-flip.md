# One bit of SQLite's log forked a single node's chain

**IDs:** storage 4, and SQLite's WAL-reset bug in the dependencies report. **Found by:** a model testing the stored data, and one reading the dependencies.

**How it showed.** The node served head 1 instead of 3, and issued two revisions again. The second bug was only read, not reproduced.

**Cause.** SQLite takes the first invalid frame for the end of its log. Before 3.51.3 it can also lose a commit that coincides with another connection's checkpoint.

**Fix.** Each writer holds a `flock` on `metadata.sqlite-revision` until its commit and checkpoint have ended, and then writes the transaction's number there. A start refuses a database with a lower number, a failed `integrity_check` or a wrong checksum. Unlike [the bound from the blobs](epoch-file-bit-flip.md), this also covers the receipts of an open round. A scan of the log cannot tell damage in the last transaction from a torn write.

**Test.** `tests/node/test_metadata_checksums.py`: `test_a_damaged_frame_of_the_write_ahead_log_is_detected`, `test_no_two_connections_commit_or_checkpoint_at_once`; `tests/node/cluster/test_damage_sweep.py`

**Cost.** A lock and a write of 16 bytes, without an fsync, for each transaction. A start reads the whole database, and any damage in it requires a restore.
