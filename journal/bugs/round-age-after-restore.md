# The round's age counted from 1970 after a restore

**Found by:** a model testing the operator's tools.

**How it showed.** Until a round opened, `coframe_round_age_seconds`, `pool status --json` and the dashboard gave an age of 57 years. That meets the condition of `CoframeRoundOverdue` at once, unless the pool is paused.

**Cause.** A restored round has the opening time 0, which lets the next round open at once. The status took it for a date.

**Fix.** The age then counts from when the node first saw the round, so the alert still fires if no round opens. The dashboard says that the round opened before the restore. `opened_at_s` stays 0, because earlier clients require a number.

**Test.** `tests/node/cluster/test_restore.py::test_the_age_of_a_restored_round_counts_from_the_start_of_the_node`.

**Cost.** None. The age is a lower bound, and restarts with the node.
