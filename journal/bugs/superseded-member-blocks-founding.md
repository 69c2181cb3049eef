# Members of two epochs looked like a quorum, and the pool stayed down

**Found by:** a model testing random faults on real processes.

**How it showed.** Node 2 was paused while nodes 0 and 1 founded a new cluster. Node 1 then restarted, and node 2 resumed. With all nodes up and connected, none became ready again.

**Cause.** A member stopped for a later epoch only if that one had a quorum. Nodes 0 and 2 each counted the other as a voter, by its URL, so neither stopped for a founding.

**Fix.** A member without a quorum stops once any member of a later epoch runs. The remaining members are then of one epoch, for which the other rules hold.

**Test.** `tests/node/cluster/test_guard.py::test_a_member_without_a_quorum_stops_only_for_a_recovery`
