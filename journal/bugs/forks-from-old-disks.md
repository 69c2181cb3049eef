# A majority of old disks forks the chain

**Since 0.5.0** the [pool log](../pool-log.md) replaces the mechanisms and tests below.

**IDs:** cluster 4, cluster 5. **Found by:** the developers, by reading; a model testing the stored data reproduced them.

**How it shows.** `--trust-disk` on a rolled-back disk, a majority from snapshots, or a snapshot of a single node from before its growth resumes an old state and issues revision numbers again.

**Cause.** Such a start reads exactly the bytes that a start right after the snapshot would read, and reaches the same peers. No check on the nodes can allow one and refuse the other. Only the sites have the later signed messages.

**Fix.**

1. [The bound from the blobs](epoch-file-bit-flip.md) stops the pool if a node holds a later report.
2. A site that finds the pool behind its newest signed record or head sends both to `POST /v1/rollback`. The pool verifies them, becomes read-only and aborts its open round. A site could hide a message during a restore and show it afterward, so revoking the named site lets the pool continue.
3. That was a race, which a site noticed only after 25 s, or after its training. Now each founding, and each start of a single node, begins a start check. The transactions that open and end a round fail until every active site that has ever polled has sent its messages, or for 10 s. Replies name the check in a header, and a site's first poll returns at once. A daemon always has a poll in progress, for the nodes' addresses.
4. A founding that needs `--trust-disk` starts in the state that `reconcile` ends, which has no timeout and also hears sites of earlier releases. The open round still takes deltas and answers, but cannot end. If no member knows a later round, it continues with its receipts. Otherwise the chain is recovered as after a restore.

Rejected: the reconciliation after every restart, which refuses most commands and needs an operator after a power failure. A proof on each new connection, which costs a linearizable read in normal operation.

**What stays open, and why no fix exists.** Take two runs from one snapshot. In the first, all nodes lose power right after it, and site S is off. In the second, S and the nodes go on for some rounds, the nodes return to the snapshot, and S is off. The nodes and the other sites see the same in both.
The first must continue without S, or one absent site could stop the pool at every restart. So the second continues too, and forks. Any finite timeout has this case. It now needs every holder of a later round to be absent for 10 s, of a release before 0.4.0, or to have joined, first run or changed its key after the snapshot.
For the same reason the nodes sign their old head during the check, and receipts for their open round.
With `--trust-disk`, the chain forks only if the administrator revokes [every holder](restore-reuses-revision-number.md), or while a running node has an earlier release, which would end the open round as lost. An old disk also loses the receipts that only it and the absent node had.

**Test.** `tests/node/test_start_check.py`, and `tests/node/cluster/test_old_disks.py`, in which `test_a_snapshot_from_before_a_growth_opens_no_round_on_an_old_state` is expected to fail.

**Cost.** After a restart of all nodes, an opening or a publication waits for the sites: 10 s if one is absent or of an earlier release. After `--trust-disk`, it waits for the administrator, who must revoke each absent site and can reinstate it afterward. Each API worker has one more watch, and each supervisor reads one key every 2 s.
