# One election could count twice for the backoff

**Found by:** a model reading [the backoff after repeated elections](../etcd-rules.md#replacing-a-slow-leader), before its release.

**How it showed.** A follower of etcd 3.4.23, polled without a pause, reported the new leader with the previous term in 3 of 4 elections, and then with the new term.
Each pair counted as an election, so the second leader in 30 s could get the timeout of the third or fourth. In a congested region that delays its replacement by seconds. That delay was shown only in a unit test.

**Cause.** `raftTerm` in `maintenance/status` is the term of the last applied entry. It lags the leader by a round trip and an fsync.

**Fix.** The term that follows such a pair, under the same leader, is not counted.

**Test.** `tests/node/test_read_monitor.py::test_election_counts_once_although_its_term_appears_after_its_leader`.
