# Deleted local recordings stayed in training while a store was down

**ID:** `site 7` of 0.5.0. **Found by:** a model testing the site daemon and its logs.

**How it showed.** With a directory and a stopped MinIO as sources, nine deleted episodes were in each of four rounds, and the status showed nothing.

**Cause.** One failed request canceled the rescan of all sources. A rescan also waited without end for a refill that waited for the store.

**Fix.** Each buffered clip carries its files and their version. While a store fails a rescan or holds it up, the clips of changed local files leave the buffer. The status and the metric of a stalled refill name the cause.

**Test.** `tests/logs/test_sampled_changes.py::test_deleted_local_recordings_leave_the_buffer_while_the_store_is_unavailable`

**Cost.** If the rest of the buffer is below `min_transition_count`, the site skips rounds until the store returns.
