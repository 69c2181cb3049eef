# One wrong value or volume

## The problem

In 0.2.0, two nodes that started once on each other's disks lost acknowledged deltas: a shard's checksum depends on the node's index, so the scrubber quarantined
intact shards on two nodes of three. A host with an empty label ended every supervisor. We then read every setting for what one wrong value could do to the other nodes.

## Whose disk is it

| Option | Outcome |
|---|---|
| Serve the shards under the index that they have | Rejected. Placement, repair and the peer protocol all take the index from the address, and another pool's disk would still be collected as orphans. |
| An owner file in `data/` | Not enough. `data/blobs` and `data/etcd` can be volumes of their own, and earlier releases wrote no file. |
| **An owner file in each of the three, and inference without it** | Chosen. The pool comes from the key in the stored round records, found by a byte search, because SQLite and etcd change a database when they open it. The index comes from a sample of shards, quarantined ones included, or else from the etcd member's name. |

The shards outrank the name: after 0.2.0 has run on the wrong disk, the member has the wrong node's name, and the operator must be able to swap back. Our first version looked for the
pool's key only in reports, and its test failed, because only a majority stores each. The genesis is now the fallback, although pools with the same seed share it.
A database without a round is told by the first administrator's key. An earlier release stored nothing that tells a disk from before its own restore of the same pool.

## Other faults of this kind

| Mistake on one node | Effect in 0.2.0 | Now |
|---|---|---|
| A peer's `etcd_peer_port` or host | At its rejoin it removed that peer's member as obsolete, and the pool lost its quorum. | Before any address has changed, an unknown member stops the rejoin. |
| `[[nodes]]` cut to one entry | It converted its log to SQLite, and became a pool of its own. | Refused. |
| `retention_round_count = 1` | It deleted the only copies of old deltas from the archive. | The longest setting among the nodes applies. |
| A clone of a running node | It replaced the real node's member. A single node's clone shared its API port. | A node asks its own address who answers. |
| Zeros in a closed log segment | Read as a torn tail, so the node was chosen as the founder and failed for ever. | Segments must continue each other's CRC, as in etcd's `ReadAll`. Its `isTornEntry` also holds only for the last file. |

We did not require all nodes to have equal `[[nodes]]` lists. It would name more typing errors, but needs a field that 0.2.0 refuses, and the sweep shows that the other ports cost only that node's work.

## Damage inside etcd's database

etcd checksums its log, but not the values in its database. A changed byte was served as it stood, and a recovery could copy it to every node.

| Option | Outcome |
|---|---|
| A checksum in each value | The only way to catch every read. Release 0.2.0 could not share such a store during an upgrade. |
| `--experimental-corrupt-check-time` | By etcd's documentation it raises a cluster-wide alarm, and handles neither slow followers nor frequent compactions. Ours compacts every 10 s. |
| **Compare pages of records at one revision** | Chosen. Every five minutes a member reads its records, and compares each page with another member. If a majority agrees on another page, it rejoins. |
| **Check the records before a recovery** | Chosen. The chain's links, the results' heads and the members' keys must agree, or the node does not found a cluster. |

A value can still be read between its damage and the next pass, and the check before a recovery does not cover every field. A single node has no replica to compare with.
A member that rejoins from a damaged leader before that pass copies the damage, and the two can then outvote the intact member.
A file system with checksums closes these gaps. With a pause of 50 ms between passes, 4,581 transactions and 417 compactions in 70 s stopped no intact member.

Our first vote could itself lose data. A member that rejoins may receive the leader's database file, so a damaged leader and its copy outvoted the intact member, whose log the next rejoin deleted.

| Option | Outcome |
|---|---|
| Compare before each rejoin | Delays every restart by a pass, and two members that differ cannot tell which is intact. |
| Publish a verified flag for each member | Earlier releases refuse a new status field. |
| **A newer member votes only after one pass has found its records equal to this member's** | Chosen. It needs only a set of member IDs in memory, but each page is now compared with every member. Without a majority, the member logs an error and keeps running. |
| **Never delete a log that differed without a majority on its side** | Chosen too, since a lagging member also receives the leader's file, and keeps its ID. Each such log costs disk space until the operator deletes it. |

Restarts of all intact members between the damage and the next pass still copy it to every node. No command restores from a retained log.

## Evidence

`python -m benchmarks.faults.operator_mistakes` starts node 0 of a running pool of three with one of 45 wrong values or volumes: ports, hosts, storage settings, and another node's,
another pool's or an empty `data/`, `data/blobs`, `data/etcd` and `keys/`. We ran it in three parts on a busy machine, with etcd 3.4.23. In all 45 cases a round published within 4.1 s,
and the corrected node was ready again. In 18 the node exited. All three chains replayed.

Pools of three nodes that the real 0.1.0 and 0.2.0 had written were refused with swapped disks. We then let 0.2.0 run on the swapped disks until it had quarantined 12 shards, swapped them
back and started this release: the quarantine was empty after 10 s, and the chain replayed.
