# A survivor that had seen a later epoch founded a cluster with an old disk

**Fixed in part. Found by:** a model testing [the withdrawal of claims](omitted-survivor-loses-deltas.md), on real processes. No release had it.

**How it showed.** Node 2 lost its vote, and node 0 was cut off. With `--trust-disk`, nodes 1 and 2 founded a cluster and ended rounds. Node 1 crashed, and node 0 returned and stopped its member for the later epoch.
Then node 2 stopped, and node 1 started from a snapshot. Nodes 0 and 1 founded a cluster without an operator, and dropped every record of the later epoch. The sites' round copies returned the five rounds that the case checks; sites of 0.5.0 keep none.

**Cause.** A member that stops for a recovery claims a current log, even if its reason for stopping is a later epoch.

**Fix.** A node withdraws its claim once another runs a member of a later epoch, or has a complete log of one. Later means after the last epoch in which the node has started a member, so a failed founding in which it took part ends no claim.

**Cost.** If a founding without the survivor fails after another node has completed its log, the survivor has lost its claim although nothing was written.

**Open.** A survivor that meets the old disk before any node of the later epoch sees exactly what it would if `--trust-disk` had never been given. To refuse that founding is to give up [the restart beside an absent node](../restart-beside-absent-node.md).
The window ends when the survivor restarts or reaches a current node.

**A second fix narrows it.** The survivor knows which entries had committed. Once it has had no quorum for 60 s, it withdraws its claim on seeing a voter whose log lacks one of them, and the pool waits for the absent node.
The loss now needs a snapshot from after the survivor's last write, or the override, its rounds and the rollback within 60 s. A restart with an intact disk needs no operator, as before, however long it takes.
It costs an old disk that returns after over 60 s beside an absent node: that now needs the absent node or `--trust-disk`. The clock only makes a node wait.

| Option | Why not |
|---|---|
| End every claim after a timeout, and delay `--trust-disk` by as long | It closes the window, but safety then rests on a lease. A timeout that outlasts a reboot delays each override by minutes, and a shorter one stops the pool at each reboot beside an absent node. |
| Refuse a disk that lacks entries at once | The two tests of an old disk beside an absent node require that founding, which is safe without an override. |
| End the claim after the survivor's own process was suspended | It would pass the expected failure, which pauses the node, and miss a node that is cut off. |

**Tests.** `test_absent_node.py::test_a_survivor_from_before_an_override_founds_nothing_with_an_old_disk`, whose case `absent` is the expected failure, `test_a_survivor_that_was_away_founds_nothing_with_a_disk_that_lacks_its_writes`, and `benchmarks/cases/etcd/superseded_survivor_loses_deltas.py`.

**A case that could no longer fail.** With the withdrawal of claims reverted, `stale_survivor_loses_deltas.py` founded the wrong cluster and still exited 0, because the round copies had since come to return the deltas. Both scripts now count that founding itself.
