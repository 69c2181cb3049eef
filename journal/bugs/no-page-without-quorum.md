# Nodes that wait for an absent node serve no page

ID: dashboard 4 of 0.5.0, found by a model that tried the dashboard in a browser. **Open.** No fix has been tried.

**How it shows.** After all three nodes were killed and two have started, both refuse connections. Only their logs name the node that they wait for.

**Cause.** An API worker opens its port after it has read the pool's state, which needs a quorum.

**What a fix needs.** A listener that answers without the members, so without authentication. Sites rely on a starting node's refused connection to fail over at once, so that listener must not delay them.

**Test.** The expected failure `tests/administration/test_stalled_rounds.py::test_nodes_that_wait_for_an_absent_node_name_it_on_a_page`
