# After a majority's rollback, saved deltas were dropped although their sites still held them

**ID:** `known 9` of 0.5.0.

**Found by:** the promise check.

**How it showed.** With current metadata beside old blobs, the round was aborted, or the delta got `evaluation_failed`.

**Cause.** The slots had receipts, so no site uploaded again. Reading every payload in each recovery had been rejected as slow.

**Fix.** The recovery only asks the nodes for the pieces of each payload and newest answer. A slot whose blob is proven lost keeps only its commitment, and the round opens again. If a node is down, nothing is proven, and the earlier outcome applies.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_site_uploads_a_saved_delta_again_that_the_disks_have_lost`

**Cost.** Two queries for each saved delta in a recovery, 64 deltas at a time; not timed. The workers restart if one is lost.
