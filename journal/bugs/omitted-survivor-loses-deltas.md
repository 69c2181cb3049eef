# A survivor that a founding had omitted later founded a cluster with an old disk

**Found by:** a model testing the rules on etcd, on real processes. No release had it: it came with the founding by a bare majority.

**How it showed.** Node 2 lost its vote, the link between 0 and 1 was cut, and node 2 returned. Nodes 0 and 2 founded a cluster, and ended rounds. Then node 2 stopped, and node 0 started from a snapshot.
Nodes 0 and 1 founded a cluster without `--trust-disk`. Two rounds read `round_lost`, and six deltas with receipts were gone.

**Cause.** [The rule for survivors](../restart-beside-absent-node.md) assumed that a founding ends the claim of every reachable node, since each took part. Node 1 took no part, and kept claiming the old epoch's voters.

**Fix.** A waiting node withdraws its claim when it sees a founding without it. The founder imports its records only after it has seen each omitted survivor waiting without a claim, and otherwise fails after 20 s. A claim that was absent once never returns.

| Option | Why not |
|---|---|
| Withdraw on seeing the founding, with no confirmation | The node can be cut off first. |
| Never found without a survivor | A cut link would then stop the pool, which the bare majority was built to prevent. |

**Cost.** One more poll in such a founding. If the omitted survivor becomes unreachable in that instant, the pool waits for it.

**The other rules.** The forced election, the transfers and the stream reset choose no disk. The exclusion and the rejoin go through Raft. A failing node already drops its claim before it reports the failure.
`--trust-disk` can still leave an *unreachable* survivor with a stale claim, [until it sees the later epoch](superseded-survivor-loses-deltas.md).

**Tests.** `test_faulty_links.py::test_a_survivor_that_a_founding_omits_founds_nothing_with_an_old_disk`, and a search over the cut links of 3 and 5 nodes in `test_link_patterns.py`, which also finds the stale claim without the withdrawal.
`membership_model.py` has neither links nor claims, so the search is beside the link patterns. The report's script cuts the last link when the founding *starts*, which could now stop that founding; `benchmarks/cases/etcd/stale_survivor_loses_deltas.py` cuts it when it has completed. Each exited with 0 in one run.
