# No bundle could include a returned round that lacked a delta

**Found by:** the model that wrote [the round copies](restore-loses-ended-rounds.md). A model testing them showed it on three nodes, with a site that was revoked between the backup and the restore.

**How it showed.** `pool export` failed with `not_found`, for good. Before the copies, such a round was a placeholder, and the export passed.

**Cause.** The export requires every blob of a real report, and `replay --allow-lost-rounds` accepted a missing blob only from a live pool.

**Fix.** `pool export --allow-lost-rounds` omits the payloads and answers that the pool lacks. A bundle's replay lists their rounds as lost, and fails without the same option. Omitting them by default would also have hidden the rounds that retention has deleted.

**Test.** `tests/node/cluster/test_round_copies.py::test_damaged_copy_and_missing_delta_cost_only_their_rounds`.
