# After `--trust-disk` on old disks, a later restart returned to the absent node's log

**Fixed. Found by:** a model that read the guard, as a possible outage. Its test showed a loss.

**How it showed.** All three nodes restarted twice, which gave epoch 3. Node 2 was then killed or paused, and the others started from disks of epoch 1 with `--trust-disk`. They founded epoch 2, and stored a record.
Node 2 returned. After the next restart of all nodes, each with its disk intact, the record was gone, in both runs.

**Cause.** A new epoch was one more than the highest among the *reachable* nodes. Logs are ordered by epoch first, and a rejoin keeps a node's best earlier log. So the abandoned log of epoch 3 outranked every log of epoch 2, however much later.
For the same reason, a member of the abandoned cluster that still ran saw no later epoch, and had no reason to stop.

**Fix.** A founding without some node takes an epoch above the Unix time in milliseconds, as well as above the reachable nodes' epochs. A founding with all nodes still adds 1.

| Option | Why not |
|---|---|
| Skip a fixed number of epochs | Two overrides from the same old disks get the same number. |
| A node that rejoins deletes a log of a higher epoch | It misses an equal epoch, and a restart of all nodes before that rejoin. It also deletes what may be the only current log. |
| A random ID for each cluster | It tells two clusters apart, but does not order them. |

**Cost.** None measured. Epochs in the logs can have 13 digits.

**Limit.** The clock only raises the number, so it makes nothing unsafe that was safe. The old fault needs a founder whose clock is behind that of an earlier founding without some node, which its own disk and the other reachable ones have forgotten.

**Test.** `tests/node/cluster/test_absent_node.py::test_an_override_on_old_disks_supersedes_the_absent_nodes_later_epochs`
