# Degraded writes were not recoded beside an archive, or took more space

**IDs:** storage 18, first-pass core 5, and the storage report's lead on a deadlock. **Found by:** models testing the stored data and the core.

**How it showed.** With a reachable archive and `local_round_count = 10`, degraded writes stayed at 2.02 bytes a byte. Beside a full node, the others kept shards as well as their full copies.

**Cause.** Recoding ran only without an archive. All nodes added their shards at once, each in its own order.

**Fix.** Rounds that stay on the nodes are recoded. Nodes without a piece go first, and all nodes use the order of the digests, so nearly full disks complete the same blobs. A process that a node has refused for lack of room asks for its free space before the next write, and a node drops a shard beside its own verified full copy. On 5 and 7 nodes the first refused writes of each process keep their extra shards until the full node has room: deleting a shard beside a smaller code is not safe against another node's recoding.
That remainder is no bug. Nothing is lost or misreported, since the margin and the free space come from the files themselves. Only the writes in progress at the first refusal have such shards,
and they are the shards that the blob keeps at rest: recoding deletes the larger pieces once the full node has room, and eviction and retention delete both. The second test below shows the bound and the recoding on 5 nodes.

**Tried or rejected.** Ordering the recoding alone left 2.98 bytes a byte: the shards came from each write's first attempt.

**Test.** `tests/storage/blobs/test_archive_faults.py::test_degraded_write_is_recoded_while_its_round_stays_on_the_nodes` and `::test_full_node_does_not_make_the_others_store_shards_beside_their_copies`.

**Cost.** Recoding takes one more pass.
