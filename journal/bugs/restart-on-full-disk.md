# A site that restarted on a full disk exited

**IDs:** clients-c 7. **Found by:** a model testing the clients.

**How it showed.** With every write to a file failing (a file size limit of 0), `site run` exited with `No usable temporary directory found`.

**Cause.** Only the rounds retried an `OSError`. The start also writes: the index's temporary file, the held-out episodes, the key's certificate and the limits. A log line that could not be written raised too.

**Fix.** The daemon retries each `OSError` of a session except a `PermissionError`, and drops a log line that it cannot write.

**Test.** `tests/site/test_local_faults.py::test_daemon_that_restarts_on_a_full_disk_takes_part_once_it_has_space` and `tests/site/test_local_faults.py::test_log_line_that_cannot_be_written_is_dropped`.

**Cost.** Log lines are lost while their disk is full.
