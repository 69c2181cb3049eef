# A running majority stays down while a node is away (open)

**IDs:** cluster 9. **Found by:** the developers; a model testing the stored data reproduced it.

**How it shows.** With one node of three down, a restart of a second stops the pool until the first returns, or until `--trust-disk`.

**Cause.** Node B restarts while A is away. Either B's disk is current, or A and B committed an entry without C and B's disk was then rolled back. B and C see the same in both cases, so any rule that recovers in the first forks in the second. After a power failure of all nodes, no fix exists that trusts no disk.

**Designs, not built,** for the case in which C keeps running:

- Remove the voter of a node that has been away for a while. Every later entry is then on C, whose running member cannot be old. It changes the invariant of `node/etcd/membership.py`, so the exhaustive search must cover it first.
- At an orderly stop, B leaves its log's position in memory that a snapshot of the disk does not have, such as `/run`. It must also prove that no other machine has run as B since.

**Test.** `tests/node/cluster/test_old_disks.py::test_a_majority_serves_after_an_orderly_restart_while_the_third_node_is_down`, expected to fail.
