# Votes during a change of the node count, and a search of their states

## The problem

0.2.0 had two outages, both just after `pool status` had promised one more failure.

- **Shrink, 5 to 3.** The draining nodes stayed etcd voters, but a restarted one did not rejoin. Two restarts left three live voters of five.
- **Growth, 3 to 5.** A recovery needed every listed node as a founder, so a new node whose etcd could not start kept three intact nodes down.

The crash-point sweeps of [node-changes.md](node-changes.md) had missed both: each killed node came back at once, and could always start.

## Options

| Question | Option | Outcome |
|---|---|---|
| Draining voters | Let them rejoin | Rejected. If they are dead, which is a common reason to remove them, three serving nodes have no margin for the hours of recoding. |
| | Remove them after the commit of the step | Not built. A recovery could not tell from the node set whether they still vote, so it would wait for them. A new field would say so, but 0.2.0 refuses unknown fields. |
| | **Remove them before the commit** | Chosen. The record itself proves that they hold nothing. It opens a window with few voters under the old record, where the search found all of the faults below. |
| Joining voters | Keep them as learners until they serve | Not built. etcd 3.4 allows one learner, and a restarting node needs it. |
| | Ignore all of them in a recovery | Unsafe: a write can be on nodes 0, 3 and 4, and node 0's disk may be lost. |
| | **Ignore one** | Chosen. With `2f + 1` serving voters and `j` others, a quorum is `f + 1 + ceil(j / 2)`, so `f + 1` holders remain without any one of the others. This needs all serving voters, so a serving node removes the joining ones before it replaces its own member. If two are unreachable, the planner takes them out of the node set again. |
| The founders | **The serving nodes, and the node with the best log** | Chosen. A single node now founds its cluster alone, so a new node that cannot start costs it nothing. |
| The promise | **The least of the serving nodes' margin, the smaller size's, and that of the real voters** | Chosen. |

## The search

`tests/deterministic/membership_model.py` runs the production functions of `guard.py`, `membership.py` and `plan_step` on an abstract pool. A node runs, waits, is down, or
cannot start etcd. Any number restart, a supervisor can crash after each member change, and the administrator may request or cancel the other size at any time.
Logs matter only in a recovery, so every quorum that may hold the last write, and every lost or rolled-back minority, is enumerated there and not stored in the state.

Each state is checked for: the founder has the last write; any promised number of failures leaves the pool serving, also in the middle of a step; once the serving nodes are up,
the smaller size's guarantee returns, also after a restart of all; `--trust-disk` recovers and loses nothing; and without faults the change finishes.

| Sizes | Nodes down or unable to start | States | CPU seconds | Violations |
|---|---|---|---|---|
| 1 and 5 | 2 | 107,032 | 58 | 0 |
| 3 and 5 | 3 | 195,331 | 110 | 0 |
| 5 and 7 | 1 | 228,982 | 211 | 0 |

The tests run 1 and 3 with three impaired nodes, and 3 and 5 with two. They also revert seven rules in turn, among them the fixes of both outages, and the search finds each fault.

## What it found

All were in the first version of this design, and are fixed.

| Fault | Shortest trace | Fix |
|---|---|---|
| `--trust-disk` lost a write | 3 to 1: the voters are removed, node 0 writes and dies, and nodes 1 and 2 are a majority of the old record. | The override also needs a majority of the smaller size. |
| The same, on the way | 5 to 1: the stopped nodes 1 and 2 go first, which leaves the voters 0, 3 and 4. Then 3 and 4 die. | It tolerates only one absent node beyond the smaller size's minority. |
| An outage within the promise | 5 to 3 with node 3 down: node 0 dies after the removals. Node 4 waits for three informed nodes, and two exist. | During a shrink, a majority of the smaller size suffices. |

One more came from reasoning about the first, and the search confirms it when its rule is reverted: a cancellation in that window restored the promise of five nodes with three voters.
It is refused. The search also shows that two nodes that cannot start replace each other's placeholder voter for ever, which harms nothing.

## What it does not cover

- Raft itself, partitions that differ between nodes, moves to a new address, and the steps inside a founding. The crash-point sweeps cover the last two.
- The lock. A resizer that pauses for 5 s between its last renewal and its commit can let a draining node rejoin, until the next eviction half a second later.
- A recovery still needs the node with the most recent log to start etcd, and waits for every serving node.
- A recovery during a pending change needs one release on all nodes, because 0.2.0 makes every listed node a voter.
