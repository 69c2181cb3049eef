# `add-node --wait` exited 0 after an abandoned growth

**IDs:** operator-e 2. **Found by:** a model testing the operator's tools.

**How it showed.** A single node could not start etcd and returned to SQLite. The command printed one node and exited 0. The pool directory kept the target of 3, so a later restore built 3 nodes.

**Cause.** The command waited only until no step was pending.

**Fix.** `--wait` compares the final node count with the requested one, which the credentials directory keeps for a later `pool nodes --wait`. `add-node --wait`, or a later `remove-node`, stores the pool's node set in the pool directory.

**Test.** `tests/administration/test_interrupted_changes.py::test_wait_fails_if_a_single_node_has_abandoned_its_growth`.

**Cost.** A wait also fails if another command changes the node count. `pool status` still has no notice of an abandoned growth.
