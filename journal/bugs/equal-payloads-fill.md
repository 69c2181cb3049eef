# Two sites with equal payloads made a revision that no replay reproduced

**Found by:** a model testing the replay (`replay 1` of 0.5.0).

**How it showed.** Two sites with byte-identical payloads and equal weights were both filled in one round. Two regions signed the revision, and every replay of
the round failed.

**Cause.** `FillSum` kept its added terms as a set of blob and factor. A term that arrived after an equal one counted as added, while replay adds one for each
site. The checksum covers only what a node added, so it agreed.

**Fix.** Each term has its index among the terms of its blob. Summing the factors of equal blobs would have changed the rounding, and so the format. A revision
that 0.5.0 published in this way stays in the chain, and a replay must start after its round.

**Test.** `tests/node/test_fills.py::test_incremental_sums_equal_the_revision_function_on_a_random_history`. 7 of its 12 seeds fail without the fix. Its first
version passed on 0.5.0: it decided too few sites, and gave them weights so low that the limit on the fills postponed every term to the close.

**Cost.** None.
