# A failed read let one node's report choose the best revision

**Found by:** a model reviewing the design, by reading (`review 6` of 0.5.0).

**How it showed.** In a test of the check alone: with the weights unreadable, a report that lowered the best revision from 7 to 1 passed.

**Cause.** Any `RefusalError` counted as lost weights.

**Fix.** The check uses the common lookup, and the opening is repeated while the answer is unknown.

**Test.** `tests/node/test_unknown_blobs.py::test_report_may_lower_the_best_revision_only_if_its_weights_are_absent`

**Cost.** That opening waits for a majority and the archive.
