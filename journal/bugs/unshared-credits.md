# The node with the least credit closed the round

rounds 2 and 5, lead 5 of that report, and cluster 29. Found by a model testing the rounds under faults.

**How it showed.** A node whose etcd member had stalled for 12 s closed the round at the nominal deadline, and its own sites were `late`. A node that restarted, or an API worker that crashed, cancelled the credit of an interrupted upload.

**Cause.** Each node kept its credits in memory, and any node may close the round. A dead API worker was no loss.

**Fix.** Heartbeats carry the total of the stalls, of which each node adopts the largest, and the current credit of the uploads in progress. A node adopts no total during a stall: it would add its own tick to one that includes that
time, and the nodes would raise each other. The stored round time is lower by the stalls, so they survive a restart of all nodes without a new record.
A core worker reports its API workers that are silent for 2 s or have restarted, and every timer treats their transfers as those of a lost node. The time on a node that becomes slow is given back too, since its sites must leave it.
Sharing the closing time itself was rejected, since a node with a stale view of the quorum would then hold the round for the whole extension.

**Cluster 29** is no bug. An upload whose node dies starts again, and gets the time back as far as the round's budget allows. Beyond that, the promise that no minority delays the next opening comes first, as `docs/timing.md` says.
The site is then `late`, which is no offense, and it had no receipt.

**Test.** `tests/deterministic/test_node_faults.py`, cases `crashed_api_worker` and `restart_that_forgets_credits`; `tests/node/test_round_clock.py::test_node_adopts_the_stall_that_its_peers_have_counted`.

**Cost.** Two optional heartbeat fields. A node of an earlier release can still close early.
