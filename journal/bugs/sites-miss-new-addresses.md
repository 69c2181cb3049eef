# After a growth, the loss of node 0 locked every site out

**IDs:** node-changes 2. **Found by:** a model testing the node changes.

**How it showed.** The pool said that it could lose 1 of 3 nodes while every site knew only node 0. `replace-node 0 --host` was then accepted, which made it permanent.

**Cause.** Sites learned addresses only from a new round's record, and an opened round counted as proof that they had.

**Fix.** The daemon long-polls `GET /v1/node-urls`. A change restarts the workers, which ends that poll, so a running site knows the new nodes within 2 s of their return. The change stays pending for 5 s, and until the next round if a site runs an earlier release; the margin counts only announced nodes meanwhile. A change must keep an address of the last published round, or one that a quorum of sites has confirmed.

**A stopped site** (`known 47` of 0.5.0) was still locked out for good, without a word, once a move or a removal had taken the last address that it knew. The nodes now refuse that change, and name the sites.
A site counts as knowing the founding addresses, those that its daemon has confirmed, and those of the last published round if it submitted to it. Starting it for a few seconds, or revoking it, ends the refusal.
`--force` overrides it, since a host may be gone for good, and the message then lists the addresses to add. Holding each growth pending until every site has confirmed was rejected: it tells a stopped site nothing, and one would block each change.

**Open.** While every node that a stopped site knew is down, or after `--force`, the site needs an edit of its credentials, or a replacement node at one of those addresses. No fix exists in the nodes: they never connect to a site,
its files date from before the new addresses were chosen, and nothing answers at the old ones. It loses no data, and its log names each address that fails. A load balancer's address avoids the case.

**Test.** `tests/node/cluster/test_node_addresses.py`, in which the stopped site without that edit is expected to fail while node 0 is down.

**Cost.** One more open request for each site, and one small record for each site after a change. The nodes do not know which addresses an invitation had, and a restore loses the confirmations.
So a change that leaves no founding address can name a site that uses a load balancer, or that was invited later and has not run, and then needs `--force`.
