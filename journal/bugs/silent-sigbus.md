# A single node died of SIGBUS and logged nothing

**Found by** a model that ran the long form of the [data sweep](../storage-campaigns.md#the-extended-long-form).

**How it showed.** `metadata.sqlite-shm` was truncated, or its reads failed, under a running single node. The node exited, and its log named no cause.

**Cause.** SQLite maps that file, its WAL index. An access to a page that is missing or unreadable raises `SIGBUS`, not an exception. The supervisor logs a worker's exit code, but nothing logged the supervisor's own.

**Fix.** `configure_process`, which the supervisor and every worker call, enables `faulthandler`. The process writes `Fatal Python error: Bus error` and the faulting thread's stack, and still dies of the signal.
systemd restarts the node, and SQLite rebuilds the index from the WAL. The stack names `storage/metadata/sqlite.py`, but not the mapped file. No other fix was tried.

**Tests.** `test_sigbus_from_a_truncated_wal_index_is_logged_and_loses_no_commit` in `tests/node/test_worker_logs.py` truncates the file under an open store. Without the fix, standard error is empty.
The long form of the sweep restarts the node once after such a death, only for this file and only if the log has that message. The round must then accept all four deltas, and replay.

**Cost.** These few log lines are plain text, not JSON.

**Not fixed.** If the supervisor survives the truncation, the node can stay up and refuse requests with `database disk image is malformed`. The sweep's journal has that run.
