# Our rules on top of Raft stop a healthy majority (open)

**IDs:** partial-faults 1 and 3, records 1, core 5, follow-up 2 and 5, and known 54 of 0.5.0. **Found by:** models testing partial faults, the core and the clients' record.

Each node pauses leaders, removes voters and founds clusters on its own view of the links.

| How it shows | Cause |
|---|---|
| With one congested region, the healthy leaders pause in turn, and the majority has no quorum for up to 45 s. | `step_down.py` counts a silent node as blocked by the leader, so one more failed probe makes a majority. |
| A link is cut for 20 s, and the leader's region is then lost: the pool waits for that region. | The leader removed the voter that it alone could not reach. |
| One node's etcd hangs, or its Raft port is closed. A second node's restart then stops the pool. | `find_reason_to_stop` counts a running member that has no vote. |
| After a restart of all nodes, one cut link keeps the pool down. | Both ends wait for each other, and the node that reaches both defers to a lower index. |
| After a capped link is restored, its region stays unavailable for up to 228 s. | Probably duplicate appends that queue in etcd's leader. |

Nothing is lost in these states. No fix has been tried: the rules have to be checked together, over all patterns of links.

**Tests.** The first four have expected failures in `tests/node/test_partial_faults.py`. The last needs etcd on a shaped link, and shows only as a delay.
