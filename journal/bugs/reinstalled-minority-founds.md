# A reinstalled minority of a grown pool founded a second pool

**Since 0.5.0.** [The founding handshake](../pool-founding.md) has replaced these files, and a node refuses a state that it cannot order. The rest of this entry describes 0.4.0.

- **ID:** operator-g 4. **Found by** a model testing the operator's tools.
- **How it showed:** a pool grew from 3 to 7 nodes. Nodes 0 to 2 were installed again from `pool/node-I` while the others were paused. They founded an empty cluster, and the nodes then served two chains.
- **Cause:** the guard believed three `first-start` files, although the directories' node set had the request to grow, which only a running pool accepts.
- **Fix:** a first start needs generation 0 of the node set. Otherwise the nodes wait, and rejoin once the others announce the current one.
- **Not fixable:** a copy of `pool/` from before the request is identical to a new pool's. It is a snapshot from before a growth, and the manual says to replace it.
  In one run, such a node served an empty pool, refused the old site's key, and signed a second revision 1 once a new site was enrolled.
- **Test:** `tests/node/cluster/test_repeated_installation.py`. The old copy is an expected failure.
- **Cost:** none.
