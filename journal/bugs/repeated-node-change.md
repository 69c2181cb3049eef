# A repeated `pool remove-node` shrank the pool twice

**IDs:** operations 15, and the lead on `--via` addresses. **Found by:** a model testing the operator's tools.

**How it showed.** An interrupted change from 5 to 3 nodes ended with 1.

**Cause.** The default count is relative, and the node set is already stable while the blobs are recoded.

**Fix.** Both commands keep `.coframe-node-change.json` in the pool directory until they succeed, so a repetition continues the change, even a complete one. Only waiting during a pending step was rejected: it ignores a removal that follows a growth. `pool nodes` keeps credentials that reach the pool under other names.

**Test.** `tests/administration/test_interrupted_changes.py::test_repeated_command_changes_the_node_count_once`, `tests/administration/test_interrupted_changes.py::test_credentials_for_a_load_balancer_keep_their_address`.

**Cost.** While blobs are recoded, a further change needs `--nodes` or `--host`.
