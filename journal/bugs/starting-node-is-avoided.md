# Sites were sent away from a node that had just started

**IDs:** none; [the fix for hung API workers](hung-api-workers.md) caused it. **Found by:** a run of the test suite.

**How it showed.** The first commitment to a new pool was sent to two nodes in 2 of 12 starts, against 0 of 12 with 0.3.0. No delta was lost.

**Cause.** A node without a recent report of an API worker is named in `Coframe-Avoid-Nodes`. A new worker serves before its first report has reached the heartbeats.

**Fix.** That rule applies only once the node has had a worker. Before that, its port refuses connections. 0 of 48 starts then showed it.

**Test.** `tests/node/test_slow_nodes.py::test_node_is_avoided_for_lack_of_an_api_worker_only_once_it_has_had_one`

**Cost.** If a core worker restarts while its API workers hang, only the sites' own probes find that.
