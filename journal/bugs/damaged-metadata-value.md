# A damaged etcd value was signed, and spread to every node

**IDs:** cluster 1, cluster 2, cluster 3. **Found by:** the developers, by reading; a model testing the stored data reproduced them.

**How it showed.** One changed byte in a member's database made that node sign another result. A recovery or a rolling restart copied it to all nodes. Members that differed without a majority all kept serving.

**Cause.** Neither etcd nor SQLite stores a checksum with a value, and the only comparison ran every 300 s.

**Fix.** Every value ends with an XXH3 of its key and itself (`storage/metadata/checksums.py`). The checksum follows the value so that prefix comparisons still work. A process that reads a damaged value repeats the read on another node, and has its supervisor verify and replace the member. A rejoining node has the leader verify its database before it gives up its own voter. A comparison passes only on a majority of equal replies, and members that stay undecided stop.

Earlier releases cannot read such values. So `checksum_stage` advances only once every node has answered `supervisor/release`, and until then every transaction expects its absence. Node 0 converts each old value that a majority of the members has, with a write that compares it. Each member evaluates that on its own copy, so a damaged copy gets [another revision](diverged-etcd-member.md) and not a valid checksum on all nodes. A first version converted whatever each member had: a damaged copy and the intact ones then each got one write, and the revisions were equal again. The last stage waits until a scan of every member finds nothing to convert: with only node 0's view, its own damage would have left the intact copies without a checksum.

Rejected: checksums under separate keys, which an old node would not update; and repairing a value in place, which hides that the member may have missed writes.

**Test.** `tests/node/test_metadata_checksums.py`, `tests/node/cluster/test_damaged_metadata.py`, `tests/node/cluster/test_damage_sweep.py`, `tests/release/test_rolling_upgrade.py`

**Cost.** A format change: 12 bytes a value, and no return to an earlier release. Pinning and saving a delta each read `round` once more. A rejoin reads the leader's whole database once. With one node of three down, damage on a second stops the pool until the first returns. Damage from before the conversion is found only by comparison, and by the cross-checks of the chain, the member keys and the open round's secret. A model testing the fixes showed that a damaged secret got a valid checksum; `test_a_damaged_secret_of_the_open_round_is_found_without_a_checksum` covers that. Not timed.
