# Nodes that waited for an absent node served no page

ID: dashboard 4 of 0.5.0, found by a model that tried the dashboard in a browser.

**How it showed.** After all three nodes were killed and two had started, both refused connections. Only their logs named the node that they waited for.

**Cause.** An API worker opens its port after it has read the pool's state, which needs a quorum.

**Fix.** Once the guard has waited 10 s for one reason, and no reachable node has a quorum, the supervisor starts a worker that answers every request with 503 and that reason: as text for the dashboard, and as `unavailable`
for commands and sites. The worker stops when the reason changes, and so before an API worker needs the port.

- While another node has a quorum the port stays closed, so the sites fail over at once. So it does in an ordinary restart.
- It is not the supervisor itself, as in a founding: the handshakes of thousands of sites would delay the status replies on which the guard waits. That was not measured.
- The members are unknown without the metadata, so the reason is public. It has node indices and counts. Certificate errors and pool IDs stay in the log.

**Test.** `tests/administration/test_stalled_rounds.py::test_nodes_that_wait_for_an_absent_node_name_it_on_a_page`. As an expected failure it asked once, right after the log line. It now waits for the page, and also requires the pool's return.

**Cost.** One more process while a node waits. A node that is cut off from a working majority answers 503, like a running node without a quorum.
