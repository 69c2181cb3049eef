# One remaining shard of a lost delta failed every backup

**Found by:** a model testing the core. Two of three nodes returned from snapshots, and one site was gone.

**How it showed.** `pool backup`, and `export` and `replay` with `--allow-lost-rounds`, failed for good with `unavailable`: "3 of 3 nodes answered, with 1 pieces". With all three disks old, they passed.

**Cause.** The nodes count such a blob as absent, but told clients only of a blob without any piece.

**Fix.** Its download is `not_found`, after the same check for a wrong archive. That needs the answer of every node, so it stays `unavailable` while one is down.

**Test.** `tests/node/cluster/test_round_copies.py::test_single_remaining_shard_blocks_no_backup_export_or_replay`.

**Cost.** None.
