# A restore or a majority's rollback loses the deltas of ended rounds

**Found by:** a model reading the journal and the manual (`known 10` of 0.5.0).

**How it showed.** Their revisions stay, but `replay` needs `--allow-lost-rounds`.

**Cause.** The sites discard a payload, its answers and its receipt when the round ends, and no site has the report.

**Status.** Open, and not attempted. The sites would have to keep their submissions, and a recovery to request them and the reports by hash.

**Test.** `tests/node/cluster/test_replay_coverage.py::test_round_after_the_backup_replays_after_a_restore`, an expected failure
