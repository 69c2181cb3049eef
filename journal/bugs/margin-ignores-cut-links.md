# The failure margin ignored a cut link between two nodes

**ID:** core-e 3. **Found by:** a model testing the core.

**How it showed.** A firewall dropped etcd's port between nodes 1 and 2. `pool status` allowed one more failure, and after the loss of node 0 no round ended.

**Cause.** The margin counted the available nodes. Nothing checked that the remaining ones reach each other, and two etcd followers do not need their link until the leader fails.

**Fix.** For a status that would allow a failure, each node reports on the new control endpoint `/links` which internal ports of the others it cannot reach: by its heartbeats, a ping of the peer port, and TLS handshakes with the supervisor and etcd ports. The margin is the largest number of failures that always leaves a fully connected majority, and the description names each broken link. `NodeHealth` is unchanged, since earlier releases refuse unknown fields.

**Failed fix.** The first probe only opened a TCP connection. A model testing it put a proxy that accepts connections and forwards nothing between etcd's two followers, and the status still allowed one failure.

**Test.** `tests/node/test_links.py`, and `tests/node/cluster/test_failure_margin.py::test_status_names_a_silent_supervisor_port_and_allows_no_failure`. `test_cut_link_between_two_nodes_of_an_earlier_release_lowers_the_margin` is expected to fail: only those two nodes could probe their link, and counting it as broken would allow no stop during an upgrade.

**Cost.** A status takes one more round of requests, and 2 s longer while a link drops packets. The margin is conservative: a cut supervisor port counts too. Each node makes two TLS handshakes with each other node. A cut link between two nodes of 0.3.0 or older is not detected.
