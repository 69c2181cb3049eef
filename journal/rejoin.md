# Restarting an etcd member whose disk may be old

## The problem

Raft assumes that a disk keeps what it acknowledged. A and B commit revision 7 while C is down; A dies; B returns from a disk
snapshot; B and C elect a leader and commit a second revision 7. `test_rollback_forks_without_the_guard` produces this fork on
etcd 3.4.23 and 3.4.16. B cannot tell that its disk is old, so the rule has to hold for every restart.

The failure model: of `2f + 1` nodes, any number may stop, and at most `f` have an empty or an old disk. Release 0.1.0 also
counted an unfinished rejoin among the `f`, which was a mistake.

## While the other nodes have a quorum

| Option | Outcome |
|---|---|
| Start from the local log, and rejoin only if it is behind | Not built. No call gives the leader's match index for a member, and a new leader has forgotten it. It also leaves a forgotten vote, and the common path would differ from the dangerous one. |
| Add the new member, then remove the old | Not built. Two members cannot share a peer URL, and the quorum of `2f + 2` voters is `f + 2`, so a crash in between stops a pool that has `f` nodes down. |
| **Always remove the old member, then add a learner and promote it** | Chosen. The removal commits on `f + 1` other nodes after everything that the old member acknowledged, and a new member ID has no vote to forget. Wipe, rollback and an ordinary restart are one path. |

The rejoin took 0.9 s from the decision to the first read, after 120,000 writes; [etcd-tuning.md](etcd-tuning.md) has a slower case.

Two nodes of five that removed themselves together would leave a quorum of 2, and writes on a minority. So a lock in etcd
serializes rejoins, and before a node removes itself it gives every other node a voter, if necessary one that never starts. The
cluster has `2f` or `2f + 1` voters, and a quorum of `f + 1` either way. That replaces etcd's strict reconfiguration check, which
refuses a learner while any voter is down.

In 0.1.0 the node deleted its log once the old member was removed, so for about a second it had none. We accepted that as the cost of one path.
It broke the first promise: restart node 2 of three, wipe node 0 in that second, and the nodes log "1 nodes have a log, but 2 are needed", although
node 1 has every committed entry.

## When there is no quorum: release 0.1.0

Every committed entry is on `f + 1` nodes, so one intact node has it, and so does the longest log of all. The nodes wait until
all supervisors answer. Then the stopped members with the longest logs start, until exactly `f + 1` run. An election needs all of
their votes, so the longest log wins. Members that still run need not report a position: they are in the set anyway.

| Option | Outcome |
|---|---|
| `--force-new-cluster` on the longest log | Rejected. It drops the entries after the stored commit index, and etcd does not fsync a change of only that index. It would lose acknowledged writes after a power failure. |
| Ask etcd for its position | Impossible. A member serves no client call until it has a quorum, and `Status` gives the commit index. |
| **Read the write-ahead log** | Chosen: about 130 lines, 0.1 to 0.2 s for a segment. It follows etcd on overwritten entries, received snapshots and torn writes. |

Cases that the first sketch missed:

- A disk can roll back to a member ID that was since removed. Such a member exits when its peers refuse it; the supervisor then
  discards that log, and the next longest starts.
- A promoted learner might be a voter only in its own view. The `voter` file is therefore written after one more committed
  write, which makes the promotion durable on a quorum.
- An operator can reuse the untouched output of `pool init` for a replacement. So one node's `first-start` file proves nothing,
  and a new cluster forms only if all nodes have theirs.
- A node whose rejoin always fails would retake the lock forever. Its retry delay grows beyond the lock's timeout. That alone took
  [too many attempts](bugs/failing-rejoin-holds-lock.md).

## When there is no quorum: now

Keeping the old log is not enough. Its member was removed, so it cannot vote, and the cluster has `2f` voters of which `f` are gone. No set of
existing logs can elect a leader.

| Option | Outcome |
|---|---|
| Resume a majority as before, and rebuild only if that fails | Rejected. The rare path would be the dangerous one. Once the node count can change, an old log may also believe in fewer voters, and elect itself. |
| Raise the commit index in the best log, then `--force-new-cluster` | Rejected after reading the source. In 3.4.16, conda-forge's version, `getIDs` panics on an entry that adds a learner, and every rejoin writes one. The cluster would also keep its ID, and start with a quorum of one. |
| Apply the log to the database in Python | Rejected. It needs a reader for bbolt, and a second implementation of etcd's transactions. |
| **Extract the records from a copy of the best log, and found a new cluster with them** | Chosen. The copy's log ends with entries that add a new member and remove all others, and etcd replays it like any log. No original changes. The first start, every recovery, `--trust-disk` and the move from SQLite are one path. |

What makes it safe:

- **A node keeps the better of its last two logs**, and a learner's log counts. In 0.1.0 it counted only once the `voter` file existed, but a promoted
  member acknowledges entries before that.
- **Logs are ordered by epoch first**, since each cluster restarts its terms. A node stores the new epoch before its member starts, so a failed attempt
  whose log returns from a snapshot cannot share a number with a later one.
- **The founder polls twice.** One poll is not atomic: it could see B before another cluster ran, and C after C was wiped. Equal replies prove an instant
  at which no member ran. The others take part only with the run ID that it saw.
- **No worker reaches the new cluster until every founder has marked its log as complete.** With a majority, a write could commit on an unmarked log and on
  a disk that is then lost.

The costs are a second log on each disk, and a recovery that copies all records. The first version also needed every node as a founder, so one
full disk blocked a recovery that 0.1.0 would have finished. A minority whose start has failed is now left out.

Seconds until three killed nodes are ready (`benchmarks/storage/metadata_cluster.py recovery`), alternated, on a 32-core machine with a load of 45 to 160.
70,000 records of 600 bytes are about a year of rounds.

| Records | 0.1.0 | Now |
|---|---|---|
| 0 | 2.7, 4.5, 5.4 | 3.4, 6.9, 7.2 |
| 70,000 | 18.3, 7.4, 16.2 | 25.8, 25.8, 34.8 |

## Evidence

`python -m benchmarks.faults.node_faults restart` stops a supervisor at each of the 7 steps of a rejoin and the 5 of a recovery. It pauses the nodes whose
disks will survive, so that further writes miss them, and then wipes or rolls back a minority, with and without killing all nodes. In each case one
site has a receipt from before the fault and sends nothing afterward; its delta must be in the revision, and the chain must replay.

| Nodes | Cases | Acknowledged writes | Lost, or stuck | Seconds to recover: median, longest |
|---|---|---|---|---|
| 3 | 48 | 3,579 | 0 | 2.6, 9.5 |
| 5 | 48 | 7,285 | 0 | 4.1, 9.3 |
| 7 | 31 | 18,250 | 0 | 13.0, 60.6 |

The run on 7 nodes had a low priority on a machine with a load of about 150, and was stopped after all 28 cases of a rejoin and 3 of a recovery. All three
runs used etcd 3.4.23, and preceded the rule that leaves out a failing minority. They kill processes, so unsynced writes survive.

We repeated the sweeps at 1fd65f0, with a timeout of 17 minutes. No case failed.

| Nodes | Cases | Acknowledged writes | Seconds to recover: median, longest | Final replay |
|---|---|---|---|---|
| 3 | 48 | 3,635 | 2.2, 8.4 | Matched |
| 5 | The first 46 | 6,944 | 3.6, 10.7 | Not reached before the timeout |
| 7 | The first 43, with all 28 of a rejoin | 10,345 | 3.7, 11.7 | Not reached before the timeout |
| 7 | All 20 of a recovery, one pool for each step | 4,070 | 3.7, 6.9 | Matched |

For 0.1.0, `benchmarks/storage/metadata_cluster.py faults` kills any subset of nodes at random instants of rejoins and recoveries, and wipes or rolls
back a minority, while every node writes. Each episode must end with all nodes ready, unaided, and every acknowledged write present.

| Nodes | Seeds | Faults | Acknowledged writes | Lost, or stuck |
|---|---|---|---|---|
| 3 | 1, 11, 12, 13, 41, 51 | 346 | 30,521 | 0 |
| 5 | 2, 21, 22, 42 | 215 | 52,643 | 0 |
| 7 | 31 | 38 | 15,952 | 0 |

These are process kills, so unsynced writes survive. Torn logs are covered only by synthetic segments in `test_guard.py`.

Checked in the etcd source at v3.4.23, v3.5.21 and v3.6.9: the options exist, a learner refuses linearizable reads, and the
message of a removed member is the same. In v3.4.23 a learner that has missed its promotion still votes. Only 3.4 was run.

Checked for the extraction, in v3.4.23, v3.5.37 and v3.6.18: the log's record types are the same. In v3.5.37 and v3.6.18, an unknown file in the data
directory is only a warning. In v3.4.23 and v3.6.18, the member and cluster IDs come from the log alone, and an invalid membership change is skipped.
A snapshot's record has a further field from 3.5 on, so it is copied unchanged.
