# A majority of old disks forks the chain (partly open)

**IDs:** cluster 4, cluster 5. **Found by:** the developers, by reading; a model testing the stored data reproduced them.

**How it shows.** `--trust-disk` on a rolled-back disk, a majority from snapshots, or a snapshot of a single node from before its growth resumes an old state and issues revision numbers again.

**Cause.** Such a start reads exactly the bytes that a start right after the snapshot would read, and reaches the same peers. No check on the nodes can allow one and refuse the other.

**What is fixed.** [The bound from the blobs](bug-epoch-file-bit-flip.md) stops the pool if a node holds a later report. Snapshots of whole machines take the blobs back too, so the sites supply the rest. A site that finds the pool behind its newest signed record or head sends both to `POST /v1/rollback`. The node verifies the pool's signatures and reads the state linearizably. If that lacks either, the pool becomes read-only and aborts its open round. A site could hide a message during a restore and show it afterward, so revoking the named site lets the pool continue.

**What stays open.** The pool does not wait for such a proof. It forks if enough sites that lack the later rounds finish a round first. A site that holds them takes up to 25 s to notice, and one before 0.4.0 sends no proof. Until the proof arrives, the nodes sign an old head and a second record for one round.

Not built: `--trust-disk` could lead into the state that `reconcile` ends. That state starts from an ended round, so the receipts of the open round would be lost even with current disks, and every site would have to report after each such outage. It first needs a reconciliation that keeps an open round if no site knows a later one. It would not cover snapshots, whose start looks like any other.

**Test.** `tests/node/cluster/test_old_disks.py`: `test_a_site_stops_a_pool_that_has_started_from_a_snapshot`, and two that are expected to fail.

**Cost.** A new endpoint, which a site calls only when a node is behind it. Each supervisor reads one key every 2 s.
