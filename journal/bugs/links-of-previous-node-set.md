# etcd's leader exited when the pool lost nodes

**Found by:** `test_a_new_node_that_cannot_start_does_not_block_a_restart_of_all_nodes` in CI, and then in 1 of 8 runs. No release had it.

**How it showed.** After the pool had returned from five nodes to three, the supervisor of etcd's leader ended with an `IndexError`.

**Cause.** `select_connecting_leader` reads each peer's reply to the last probe. That reply still had five links, whose indices it looked up among three nodes.

**Fix.** It skips a status with another count of links, as `has_link` and `find_route` do. The other rules take their indices from the node's own status.

**Test.** `tests/node/test_link_patterns.py::test_links_of_the_previous_node_set_move_no_leadership`. **Cost.** None.
