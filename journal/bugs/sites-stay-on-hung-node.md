# Sites and commands stayed on a node whose volume hung

**IDs:** second core 2 and 3, and second clients 1, of 0.5.0. **Found by:** a model testing the core, and one testing the clients.

**How it showed.** One node's file system hung. Its sites submitted nothing for 60 s while the healthy majority skipped rounds, and `pool status` failed without trying another node.
Behind a load balancer, two of five saved deltas got `round_timeout`.

**Cause.** The node kept its clients in three ways. `/ready` stayed 200, and interim replies extended their timeout to 120 s. The header that moves them comes from the core worker, which the hang had blocked too, and means nothing behind a balancer.

**Fix.** While its volume is hung, and it is excluded from work or its core worker is silent, an API worker fails `/ready` and sends no interim replies.
If the disks of a majority are slow, no node is excluded, so saturation moves no site.

**Test.** `tests/node/test_readiness.py::test_node_with_a_hung_volume_is_ready_only_if_it_is_needed`

**Cost.** A site behind a balancer still loses its idle timeout of 10 s, and repeats its upload.
