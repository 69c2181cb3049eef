# A removed node could index its own status past the end of the node set

**Found by:** a model reading the rules on etcd's leader. Never seen in a run.

**How it would show.** The supervisor of a removed node exits with an `IndexError`.

**Cause.** The member's tasks end a few iterations of the event loop after the node has adopted the smaller node set. The rules read the node's own status by its index in that set.

**Fix.** `list_statuses` always has the own status. It has no links then, so no rule acts.

**Test.** `tests/node/cluster/test_outdated_node_set.py::test_rules_on_the_leader_accept_the_statuses_of_a_node_that_was_just_removed`. **Cost:** none.
