# Changing the nodes of a running pool

## The problem

In 0.1.0 the node count and the host names were fixed for a pool's life. Four things depend on them: etcd's members, the guard's notion of "all nodes"
([rejoin.md](rejoin.md)), the erasure code of every blob, and the addresses that sites know. A single node has no etcd at all. A change must keep the
smaller size's guarantee at every step, and must not skip a round.

## Decisions

| Question | Option | Outcome |
|---|---|---|
| A node's identity | Random IDs, so that any node can leave | Not built. A piece's checksums and its row of the code depend on the index, so every blob would need its own map. |
| | **The index, always from 0** | Chosen. Only the highest indices leave. Giving up another machine is a replacement with a new address. |
| How workers learn of a change | Watch the record and adapt | Not built. Heartbeats, placement, stripes, ranks and quorums would each need a transition, with uploads in flight. |
| | **Restart them after a round ends** | Chosen. No code of a round knows that nodes can change, and the restart is a fault that the pool already survives. It costs a pause of seconds, once to grow and twice to shrink. |
| A paused worker of the old size | Wait until every node confirms the restart | Rejected. A dead node would block its own removal. |
| | **Compare a generation in every transaction** | Chosen. Such a worker can give no receipt. The same comparison freezes SQLite before its records move. |
| Who takes the steps | The administrator's command | Rejected. Recoding can take hours, and the command's machine reaches only the API port. |
| | **The supervisors, toward a stored target** | Chosen. The next step is a pure function of the record and the nodes' statuses, so a crash needs no case of its own. |
| Between 3, 5 and 7 nodes | Found a new cluster, as a recovery does | Rejected, although it needs no further code. The pool would stop if any node failed in that second. |
| | **etcd's membership changes** | Chosen. A new node joins exactly as a node with an empty disk does. |
| From and to 1 node | Always run etcd | Rejected. The demo and small pools would need it, and a single node of 0.1.0 would still need a migration. |
| | **Treat the database as one more log** | Chosen. Growing is a recovery whose best log is SQLite, and shrinking extracts the best log into SQLite. |

## Cases that the first sketch missed

The first sketch had one record with the phases "joining" and "draining". Each of these was found by reasoning, except the last.

- From the request until the operator has installed the new nodes, hours may pass. A power failure in that time would have waited for nodes that did not
  exist. So the request is a separate `target`, and nodes enter the set only once they answer.
- A new node could hold a committed entry while most old nodes had not yet stored its address, and a recovery would then not wait for it. So a node joins
  only once a majority reports the generation that lists it.
- A single node that fails to found a cluster, say behind a firewall, has no API through which to cancel. It returns to SQLite by itself. The failed
  attempt can leave logs of a higher epoch on the other nodes, so while it grows its database outranks them, and they must have seen the cancellation
  before the next attempt.
- Node 0, restored from the time when it was alone, asks no other node. The others therefore send it the node set every second. Until that arrives it can
  answer with old rounds, which sites refuse. Nothing detects a restored majority of the old size that reaches no newer node.
- The administrator's copy of the node set stops at the request. A replacement for node 0 that was built from it looked for a SQLite database.
- Several changes fit between two rounds, and could replace every address that the sites knew. A target must keep an address of the last round record.
- "Repair is complete" turns false after every round, until that round is checked. With a round every second, five nodes seldom agreed: a growth from 1 to 5
  nodes was still pending after 18 s. A supervisor now remembers that repair has completed once in the current generation.

## Evidence

`python -m benchmarks.faults.node_faults resize` takes a pool from 1 to 3, 5, 3 and 1 nodes while two sites run one round after another. It does so once for each
of the supervisor's 17 crash points, and kills the first node to reach that point in each generation. A disk fault hits a minority of the smaller size at
that moment, and a minority of the new size is wiped as soon as a change is reported complete. Every round must publish both deltas, and the chain must
replay after the removed nodes are deleted.

| Fault | Pools | Kills | Rounds | Lost, skipped or stuck |
|---|---|---|---|---|
| Wipe, etcd 3.4.23 | 18 | 48 | 438 | 0 |
| Rollback and a kill of all nodes, etcd 3.4.16: one crash point, from 3 to 5 nodes | 1 | 1 | 6 | 0 |

One run used the commands, `benchmarks/faults/machine_faults.sh` and `benchmarks/workloads/node-changes.toml`: 12 sites, a round every 20 s, from 1 to 3, 5 and 3
nodes with a kill and a wipe, and then a new host name. Each change took 11 to 15 s. All 108 deltas were accepted, and no gap between openings exceeded 20.1 s.

These runs were on one busy machine, with the `small` preset. The time to recode a large pool was not measured.
