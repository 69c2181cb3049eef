# A member that had missed writes was never detected

**IDs:** core 1. **Found by:** a model reviewing the design.

**How it showed.** After one changed bit in `round`, a node served an old head and signed a receipt for an ended round. A restart of all nodes then erased the chain.

**Cause.** Each member evaluates comparisons on its own database, so the damaged one failed writes that the others applied. The scrubber asked its peers for its own, compacted revision, and took no reply for agreement. A recovery ranked logs only by their Raft position.

**Fix.** Every second, each member reads its revision, its peers' and its own again, all linearizably. A peer's must lie in between. Three mismatches in a row stop the member. A write that compares only a prefix of `round` first reads and verifies it, which closes the second in between. A founder compares its records with those of the other logs of the same position (`node/etcd/agreement.py`). A damaged log first loses ties, and counts as a lost disk only if it is the most recent: with another disk already lost, its position still shows that the remaining log is complete.

**Test.** `tests/node/cluster/test_damaged_metadata.py`: `test_a_member_that_has_missed_a_write_is_replaced`, `test_a_recovery_does_not_start_from_the_damaged_node`, `test_logs_of_one_position_must_agree`

**Cost.** One read a second between each pair of nodes. In a recovery, the nodes with equally recent logs extract them too, concurrently. Logs of different positions are not compared.
