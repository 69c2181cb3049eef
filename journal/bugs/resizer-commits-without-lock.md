# A paused resizer committed after it had lost the lock

**IDs:** cluster 17. **Found by:** the developers, by reading.

**How it showed.** A draining node could rejoin between the resizer's last renewal and its commit.

**Cause.** The commit did not depend on the lock.

**Fix.** The transaction expects the lock's owner and token.

**Test.** `tests/node/test_cluster_lock.py::test_a_resizer_that_has_lost_the_lock_commits_no_node_set`

**Cost.** None.
