# Our rules on top of Raft stopped a healthy majority

**IDs:** partial-faults 1, records 1, core 5, follow-up 2 and 5 of 0.5.0. **Found by:** models testing partial faults, the core and the clients' record.

Each node paused leaders, removed voters and founded clusters on its own view of the links. [The rules](../etcd-rules.md) were redesigned together.

| How it showed | Cause | Fix |
|---|---|---|
| With one congested region, the healthy leaders paused in turn, and the majority had no quorum for up to 45 s. | A silent node counted as blocked by the leader, so one more failed probe made a majority. | No leader pauses. A stalled majority with timely links forces its own election. |
| A link was cut for 20 s, and the leader's region was then lost: the pool waited for that region. | The leader removed the voter that it alone could not reach. | The leadership moves to a node that reaches both, and a voter stays while any node reaches it. |
| One node's etcd hung, or its Raft port was closed. A second node's restart then stopped the pool. | A running member counted toward a quorum, although it had no vote or no link. | Only voters with a working link count. |
| After a restart of all nodes, one cut link kept the pool down. | Both ends waited for each other's status. | The supervisors relay it, and the founders are a majority that one of them reaches. |

**Tests.** `tests/node/test_link_patterns.py`, and on real processes `tests/node/cluster/test_faulty_links.py`. The copy `benchmarks/cases/etcd/cut_link_then_crash.py` no longer requires that the leadership stays.

`slow_region_overruns_interval.py` exits 0 after eight congested rounds of 19 to 37 s, none skipped. Its control failed its setup once, at a load of about 50, because the reference round took 37 s.

**Open.** Its variant `--pause`, in which the excluded node returns only after the second loss, [cannot be recovered safely](../etcd-rules.md#exceptions). It keeps an expected failure.

**Cost.** An idle supervisor sends two small requests a second to each other node. With one cut link the leader may be the remote node, so writes are slower. A founding across a cut link waits 3 s for the probes.
