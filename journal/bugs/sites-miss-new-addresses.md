# After a growth, the loss of node 0 locked every site out

**IDs:** node-changes 2. **Found by:** a model testing the node changes.

**How it showed.** The pool said that it could lose 1 of 3 nodes while every site knew only node 0. `replace-node 0 --host` was then accepted, which made it permanent.

**Cause.** Sites learned addresses only from a new round's record, and an opened round counted as proof that they had.

**Fix.** The daemon long-polls `GET /v1/node-urls`. A change restarts the workers, which ends that poll, so a running site knows the new nodes within 2 s of their return. The change stays pending for 5 s, and until the next round if a site runs an earlier release; the margin counts only announced nodes meanwhile. A change must keep an address of the last published round, or one that a quorum of sites has confirmed. Waiting for every site's confirmation was rejected: one stopped site would block each change.

**Open.** A site that is stopped from before a growth until all nodes that it knew are gone needs an edit of its credentials, or a replacement node at one of those addresses. No fix exists in the nodes: they never connect to a site,
its files date from before the new addresses were chosen, and nothing answers at the old ones. It loses no data, and its log names each address that fails. A load balancer's address avoids the case.

**Test.** `tests/node/cluster/test_node_addresses.py`, in which the stopped site without that edit is expected to fail.

**Cost.** One more open request for each site, and one small record for each site after a change.
