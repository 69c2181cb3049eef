# `pool nodes --wait` failed while a growth restarted the workers

- **Found by:** a model testing the operator's tools, in three runs on a loaded machine.
- **How it showed:** just after a growth from 1 to 3 nodes, the command exited 1 with `no node completed the request within 15 s`.
- **Cause:** only `add-node --wait` and `remove-node --wait` repeated their first poll. The credentials knew one node, whose workers were restarting.
- **Fix:** the first poll is repeated whenever the credentials directory records an accepted request. With that node down for 25 s, the command exited 1 before the fix and 0 after it (one run each).
- **Test:** `tests/administration/test_interrupted_changes.py::test_separate_wait_retries_an_unavailable_pool_only_after_a_request`.
- **Cost:** until a `--wait` has seen a request end, it waits for a stopped pool too, and prints `Still waiting`.
