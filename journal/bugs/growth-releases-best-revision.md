# A regression right after a growth became the best revision

**ID:** follow-up 4 of 0.5.0. **Found by:** a model that followed another tester's lead.

**How it showed.** The first result after `pool grow-model` was 0.033 worse than the best revision. The next round named it as the best one, and after the sites' votes the pool "reverted" to it.

**Cause.** Only the base was widened. If the best revision had an earlier model, the base replaced it. That rule came from the upgrade of format version 1, which changes the error measure; a widening keeps every prediction.

**Fix, in format version 6.** The opening widens the best revision too, and replay recomputes both blobs. `is_best_replaced` is the one rule for the nodes and for replay.

**Test.** `tests/aggregation/test_growth.py::test_growth_keeps_the_best_revision`

**Cost.** Until a grown result is the best, each opening widens and stores one more set of weights.
