# `pool status` allowed a failure that lost data or stopped the pool

**IDs:** storage 5, 6, 7 and 8, dependencies 3, first-pass operator 3, and the node-changes lead of an emptied volume. **Found by:** models testing the stored data, the dependencies, node changes and the operator's tools.

**How it showed.** It allowed one more failure while a replacement had 9 of 72 shards, while maintenance hung, from a snapshot's `status.json`, and with a full disk. One more lost disk destroyed up to 73 blobs.

**Cause.** No bad news counted as good news.

**Fix.** A node reports `tolerated_loss_count = -2` until it has examined every round and added every piece that it should, and any such node makes the margin 0. If every available node has done so, each blob survives `f` less the absent nodes, however old the individual checks are.

- Maintenance looks for damage and reports every second, also during a long check. A status expires after 10 s, and the supervisor deletes it at its start.
- If maintenance reads another status than it wrote, or misses a piece of round 0, the volume has changed, and it checks all rounds again. The scrubber also schedules rounds that its disk does not list.
- The margin is limited to the nodes that may fail with room for a round left, and a pending move counts as one lost disk.
- `coframe_node_has_capacity` was the pool's capacity, so a full node raised no alert. It now also needs room for the node's own share.

**Tried or rejected.** The first version repaired into an emptied directory. The case of the move then lost 25 of 36 blobs: the directory was a detached volume's mount point, and the next mount hid the rebuilt pieces. A directory without `owner.json` is now left alone until a restart.

**Test.** `tests/storage/blobs/test_margin.py`, with a seeded campaign on 3 and 5 stores in one process, `tests/node/cluster/test_failure_margin.py` and `tests/administration/test_full_node.py`. [A campaign on real nodes](../storage-campaigns.md) is `tests/node/cluster/test_margin_campaign.py`.

**Cost.** The margin reads 0 more often: during any check, and on disks without room for a degraded round. The status asks each node for its free space, for up to 2 s. No message has a new field, because earlier releases refuse those; they read -2 as no margin.
