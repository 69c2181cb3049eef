# A node from a snapshot never rejoined if the other nodes had moved

**Found by:** a model testing the core (core-h 4).

**How it showed.** Nodes 0 and 2 of three moved, and node 1 then started from an earlier snapshot of its directory. It kept logging that there is no quorum, so the pool tolerated no further failure.

**Cause.** A node polls only the addresses in its own node set, and the others sent the current one only to node 0.

**Fix.** Every 5 s, each listed node polls the nodes of its set, and sends the set to those that report an older generation and no quorum. The recipient would have adopted the same set by polling the sender, and the guard is unchanged.
The sender needs no quorum, because a recovery waits for the outdated node too. A restored pool has another node authority, so it exchanges no node set with old nodes.

**Rejected without a trial.** Sending to every node unconditionally: a node from an old disk with a higher generation could then change the node set of a node with a quorum.

**Test.** `tests/node/cluster/test_outdated_node_set.py`.

**Cost.** In a pool whose nodes have changed, one status request for each pair of nodes every 5 s. At least one other node must run 0.4.0.
