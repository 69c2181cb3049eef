# Some stalls had no notice, a false one, or no remedy

**Fixed. Found by:** models that tested the status (the first four), and the tests of [each stalled state](../stalled-rounds.md#the-states-and-their-tests-on-real-pools).

| How it showed | Cause | Fix |
|---|---|---|
| A core worker that restarted every few seconds reported no overdue round. | The overdue time counted from the worker's own start. | After two runs of under 30 s, the supervisor passes the start of the first. A worker that does not answer gets its own notice. |
| `reconcile --abandon-sites` polled silently on a full disk. | Its second loop read only the state. | It prints the notice every 30 s, and fails on a full disk after `--wait-s`. |
| The `pool status` that ended a recovery printed "read-only". | It read the status between its own promise and the nodes' last step. | It asks again for up to 3 s while the recovery waits for nobody. |
| With two of three nodes paused, a command named a silent connection. | The request waits for etcd, and only `/ready` gives the cause. | The error has the node's last refusal of that probe. |
| A result that no node could store read "no attempt has failed". | A refused write is no error of the request. | The director records it. |
| With the other nodes' core workers down, a node reported no overdue round, so no site and no metric did. | A node without heartbeats took its copy of the state for outdated. | It does so only if its reads stall. |
| Eight causes named no remedy. | | `Stall` has a `remedy`. |

**Cost.** A node whose core worker restarts repeatedly, or gets no heartbeats, judges by the schedule alone. It can report a round that the others are about to end, with its own fault as the cause.

**Tests.** `tests/administration/test_stall_remedies.py`, `tests/node/test_stalls.py` and `tests/client/test_recovery_waits.py`. The second and the third fix were tested only against mocked replies.
