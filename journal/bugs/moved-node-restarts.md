# `cluster up` kept starting a node that had moved

**IDs:** cluster 18. **Found by:** a model that read the journal and the code.

**How it showed.** It restarted the old node for ever, and waited for it at its next start.

**Cause.** A running node's `node.toml` cannot be replaced, and `cluster up` started every directory.

**Fix.** It starts only the directories whose address the newest node set lists. `replace-node`, `restore` and `rotate-certificates` take addresses from the node set, not from that file.

**Test.** `tests/administration/test_interrupted_changes.py::test_cluster_does_not_start_a_node_that_has_moved`.

**Cost.** None.
