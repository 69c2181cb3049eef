# `--trust-disk` can lose the deltas that only the absent node had recorded

**Open.** Found by a model that read the manual (`known 11` of 0.5.0).

**How it shows.** One node is absent, and a running node's disk is old. The operator starts the others with `--trust-disk`. A delta whose slot only those two had is gone, unless its site uploads it again.

**Cause.** Slots are not in the pool log, so no witness has them. The old disk and the absent one are a majority, which the promise of a receipt does not cover.

**Possible fix.** None without a further copy of the slots. The start already goes through the sites' recovery, which prevents a fork.

**Test.** The expected failure `tests/known_issues/test_lost_data.py::test_receipt_survives_an_old_disk_beside_an_absent_node`
