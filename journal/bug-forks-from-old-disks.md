# A majority of old disks forks the chain (open)

**IDs:** cluster 4, cluster 5. **Found by:** the developers, by reading; a model testing the stored data reproduced them.

**How it shows.** `--trust-disk` on a rolled-back disk, a majority from snapshots, or a snapshot of a single node from before its growth resumes an old state and issues revision numbers again.

**Cause.** Such a start reads exactly the bytes that a start right after the snapshot would read, and reaches the same peers. No check on the nodes can allow one and refuse the other.

**What is covered.** [The bound from the blobs](bug-epoch-file-bit-flip.md) stops the pool if any reachable node, or one that returns before the pool has caught up with it, holds a later report. Snapshots of whole machines take the blobs back too.

**Designs, not built.**

- `--trust-disk` leads into the state that `reconcile` ends. That state starts from an ended round, so the receipts of the open round would be lost even with current disks, and every site would have to report after each such outage. It first needs a reconciliation that keeps an open round if no site knows a later one.
- A site sends its signed head to a pool that is behind it, and the pool becomes read-only and aborts the open round. A site that hid its head during a restore could then stop the restored pool at will. The proof must be bound to the time since the last restore, for example by a lower bound on the round number that `reconcile` stores.

**Test.** `tests/node/cluster/test_old_disks.py`, expected to fail.
