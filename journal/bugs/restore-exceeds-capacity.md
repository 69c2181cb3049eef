# A backup did not restore on disks of the pool's own size

**IDs:** first-pass operator 2. **Found by:** a model testing the operator's tools.

**How it showed.** `pool restore` exited 0, and the full nodes refused the reconciliation.

**Cause.** It wrote full copies of deltas, and everything that retention or the archive had taken off the nodes.

**Fix.** It writes the shards that the nodes store at rest, leaves out expired and archived blobs, prints the size, and refuses to exceed `capacity_bytes`.

**Test.** `tests/node/cluster/test_backup.py::test_restored_nodes_hold_no_more_than_the_lost_ones`.

**Cost.** The command lists the archive. If it cannot, it warns and copies everything.
