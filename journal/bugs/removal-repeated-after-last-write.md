# A `remove-node` that was killed just before its exit removed two more nodes when repeated

**Found by:** a model testing the operator's tools.

**How it showed.** The command was killed at its last fsync. The repeated cancellation of a growth from 3 to 5 nodes requested 1 node.

**Cause.** It had already deleted its record. No order of the deletion and the exit avoids that, so dropping the fsync would only have shortened the window. The default count also came from a second read of the node set, which could be newer than the one that the record was checked against.

**Fix.** A command with a relative count keeps its record, marked as finished. The same command is then refused until it has `--nodes`. `remove-node` reads the node set once.

**Test.** `tests/administration/test_interrupted_changes.py::test_command_that_is_killed_just_before_its_exit_removes_no_further_nodes`.

**Cost.** The second of two consecutive removals needs `--nodes`, and the second of two growths `--nodes` or `--host`.
