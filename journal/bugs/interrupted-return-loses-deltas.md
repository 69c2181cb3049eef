# A site that was interrupted never returned its remaining deltas

**Found by:** a model testing [the round copies](restore-loses-ended-rounds.md).

**How it showed.** A site with a slow link restarted two rounds after a restore, while it was returning its deltas. It never returned the others, although it had them, and `replay` failed.

**Cause.** A site searches from its newest round backward, and stops at two intact ones. After a restart or a failed request, those were the two rounds since the recovery.

**Fix.** The site records its newest round when it first sees the recovery, and counts only earlier rounds as intact. Searching all 128 rounds would be simpler, but 400 sites would then send 51,200 requests after each restart of the nodes.

**Test.** `tests/site/test_kept_rounds.py::test_interrupted_return_continues_behind_the_later_intact_rounds`.
