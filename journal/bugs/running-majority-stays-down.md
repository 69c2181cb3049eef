# A running majority stays down while a node is away

**Since 0.5.0.** Fixed by [removing the absent node's voter](../restart-beside-absent-node.md), unless the second node crashes before that. The rest of this entry describes 0.4.0.

**IDs:** cluster 9. **Found by:** the developers; a model testing the stored data reproduced it.

**How it shows.** With one node of three down, a restart of a second stops the pool until the first returns, or until `--trust-disk`. The first paragraph of `docs/operations.md` says so.

**Cause.** Node B restarts while A is away. Either B's disk is current, or A and B committed an entry without C and B's disk was then rolled back. B and C see the same in both cases, so any rule that recovers in the first forks in the second. After a power failure of all nodes, or a crash of B, no fix exists that trusts no disk.

**Designs** for the case in which C keeps running:

1. Remove the voter of a node that has been away for a while, so that every later entry is on C.
2. At an orderly stop, B gives C its log's position, and C keeps it in memory until it has a quorum again.
3. At an orderly stop, B leaves that position in memory that a snapshot of its disk lacks, such as `/run`.

**Why none is safe.** Each recovers on the ground that no entry can have been committed without C since. `--trust-disk` breaks that, and so they fork in this run, which the present guard survives:

- B stops in order, and C is cut off but keeps running. A returns.
- The operator recovers A and B with `--trust-disk`, rightly: both disks are current. They publish a revision.
- A goes down, and B returns to the disk of its stop, which is one old disk of three. C is reachable again.

B's disk and C's memory are now exactly as after a plain restart of B, so designs 1 and 2 found a cluster without that revision. Design 3 needs one more step: B ran on another machine meanwhile, and the first one returns.
By itself, design 3 even fails without `--trust-disk`, if a replacement of B has rejoined through A and C. The sites' [start check](forks-from-old-disks.md) would only narrow these cases.
Each design thus exchanges an outage that one command ends for a fork.

**Failed fixes.** [`resumed_member.patch`](../../experiments/resumed_member.patch) starts B's member from its own log under one of two rules. Each ran three times on three real supervisors with etcd.
Under both, B and C committed a write while A was down. Under both, one old disk lost an acknowledged write in every run:

| Rule: B resumes if | Counterexample |
|---|---|
| C runs in the same epoch, without a quorum | B stops, and its disk is copied. C is paused. B resumes, and A and B acknowledge `chain/7 = first`. |
| Also, B stopped in order, and C was then its only running peer and has not restarted since. This is design 2, with C's run ID as the value in C's memory. | A is killed. B stops, and its disk is copied. C is paused. A and B start with `--trust-disk`, and acknowledge `chain/7 = first`. |

In both cases A is then killed, C continues and B starts from the copy. B and C acknowledge the creation of `chain/7 = second`.
The second counterexample needs `--trust-disk`, but that is the documented remedy for its state. Designs 1 and 3 were not built.

**Test.** `tests/node/cluster/test_old_disks.py::test_a_majority_serves_after_an_orderly_restart_while_the_third_node_is_down`, expected to fail.
