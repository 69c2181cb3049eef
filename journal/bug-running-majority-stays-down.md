# A running majority stays down while a node is away (open)

**IDs:** cluster 9. **Found by:** the developers; a model testing the stored data reproduced it.

**How it shows.** With one node of three down, a restart of a second stops the pool until the first returns, or until `--trust-disk`. The first paragraph of `docs/operations.md` says so.

**Cause.** Node B restarts while A is away. Either B's disk is current, or A and B committed an entry without C and B's disk was then rolled back. B and C see the same in both cases, so any rule that recovers in the first forks in the second. After a power failure of all nodes, or a crash of B, no fix exists that trusts no disk.

**Designs** for the case in which C keeps running:

1. Remove the voter of a node that has been away for a while, so that every later entry is on C.
2. At an orderly stop, B gives C its log's position, and C keeps it in memory until it has a quorum again.
3. At an orderly stop, B leaves that position in memory that a snapshot of its disk lacks, such as `/run`.

**Why none is built.** Each recovers on the ground that no entry can have been committed without C since. `--trust-disk` breaks that, and so they fork in this run, which the present guard survives:

- B stops in order, and C is cut off but keeps running. A returns.
- The operator recovers A and B with `--trust-disk`, rightly: both disks are current. They publish a revision.
- A goes down, and B returns to the disk of its stop, which is one old disk of three. C is reachable again.

B's disk and C's memory are now exactly as after a plain restart of B, so designs 1 and 2 found a cluster without that revision. Design 3 needs one more step: B ran on another machine meanwhile, and the first one returns.
By itself, design 3 even fails without `--trust-disk`, if a replacement of B has rejoined through A and C. The sites' [start check](bug-forks-from-old-disks.md) would only narrow these cases.
Each design thus exchanges an outage that one command ends for a fork. The argument is by reading; no design was run through the exhaustive search.

**Test.** `tests/node/cluster/test_old_disks.py::test_a_majority_serves_after_an_orderly_restart_while_the_third_node_is_down`, expected to fail.
