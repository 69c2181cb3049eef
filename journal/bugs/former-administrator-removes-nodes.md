# During a recovery, a revoked administrator removed nodes for good

**Found by:** a model testing the guards (`guards 6` of 0.5.0).

**How it showed.** Before the sites connected to nodes from a snapshot, an administrator that was revoked since asked for node 0 alone. The recovery restored the revocation and kept the request, and the pool published nothing.

**Cause.** A route worked during a recovery unless it opted out, and this one had not.

**Fix.** A route works only in a serving pool unless it [declares other states](../recovery-access.md).

**The same mistake elsewhere.** The same key could get a first root signed with the shared key of an upgraded pool, store a configuration or 1 GiB of assets, and read events and proposals.

**Test.** `tests/node/test_route_access.py::test_every_route_admits_only_its_callers_in_its_states`

**Cost.** The commands that change the nodes, and `pool upgrade`, wait for the end of a recovery.
