# A node with a full disk never installed a rotated API certificate

**Found by:** a second model testing the operator's tools of 0.5.0 (`second operator 2`).

**How it showed.** `rotate-api-authority` exited 0. No client could reach that node again, even once its disk had space.

**Cause.** The node logged the failed write, and tried again only at the next change of the keys, which needs a reachable node.

**Fix.** It repeats the write every second until it succeeds.

**Test.** `tests/node/test_key_store.py::test_key_files_are_written_once_a_full_disk_has_space`

**Cost.** One log line each second while the disk is full. Clients cannot reach the node until then.
