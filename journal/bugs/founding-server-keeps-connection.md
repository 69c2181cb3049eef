# A ready node answered one client "this node has no metadata" for ever

**Found by:** `test_node_0_never_serves_alone_again_from_its_old_files`, in 1 of 2 and then 1 of 16 runs on an overloaded machine.

**How it showed.** A node with its founding nonce rejoined, and its workers ran, but `LocalCluster.wait_until_ready` timed out after 120 s.
Our first guess, an outdated API authority, was wrong: that test rotates none. The error had no cause, so it now includes the last reply, which was the founding server's.

**Cause.** The supervisor serves the API port until the store has started. Its runner then closes the connections that it knows, and one that is still in its TLS handshake is not among them.
That connection stayed open in the supervisor, and a client that polls reuses it.

**Fix.** The founding server closes each connection after one reply.

**Test.** `tests/node/cluster/test_pool_founding.py::test_connection_whose_handshake_outlasts_the_founding_server_is_closed_after_one_reply`.

**Cost.** One handshake for each request, until the node has started.
