# Recoding deadlocked across rounds on nearly full disks

**IDs:** core-c 2. **Found by:** a model testing the core. Only a summary of its report remains, so the trigger was derived again from the code.

**How it showed.** Each of 3 real nodes in turn missed four rounds. They then restarted with only their reserves free. After 120 s they still held 288 of 289 full copies, and each had grown from 119 to 125 MB. With free space, recoding took 10 s.

**Cause.** A blob frees space only once every node has its shard. Each node spent its last space on shards of the rounds that it had missed, and then had none for the shards that replace its own copies. [The order of the digests](recoding-stalls.md) holds only within a round.

**Fix.** Recoding leaves five eighths of the reserve free, and room for the largest shard. A shard may go down to the earlier limit, half of the reserve, only if it replaces a piece on its node and every node with a lower index has its shard. So the last space is acquired in one order: the last node's shard completes a blob, which frees space on the nodes before it. The rules for deleting pieces are unchanged.

**Tried or rejected.** Room for only the largest shard that the node had needed beside a piece still stalled, because a node that starts with the rounds that it missed has seen none. Taking more than half of the reserve would use the space that ends a round.

**Test.** `tests/storage/blobs/test_recoding.py::test_rounds_that_lacked_different_nodes_are_recoded_on_nearly_full_disks`. Without the fix it fails on 3 nodes, and passes on 5. With the fix, the real nodes recoded everything in 14 s, down to 98 MB each.

**Cost.** A node stops adding the shards of rounds that it missed an eighth of the reserve and one shard earlier. Disks that have already used half of their reserves need more space before recoding continues.
