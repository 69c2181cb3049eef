# A site waited for evicted weights for as long as the archive was down

**Found by:** a model testing the core, by reading. A model testing the fixes reproduced it, and found the second case.

**How it showed.** A site was paused after it had read a round's record. The node evicted that round's base weights, and then lost its archive. The site took part in none of the next 12 rounds.
A site with `export_path` that was paused after its audit stopped in the same way, right after it had deferred the round's outcome.

**Cause.** A site repeats a failed request without a limit. [The earlier fix](evicted-reports-need-the-archive.md) ends that only between a round's training and its outcome.
It covered neither the downloads before the training nor the download for an export.

**Fix.** Once requests keep failing although the pool has opened a later round, the site goes on to that round. An export that fails in this way shows in `site status`, and the next revision is exported.

**Test.** In `tests/site/test_unavailable_outcome.py`: `test_site_leaves_a_round_whose_base_weights_are_unavailable` and `test_site_stops_restoring_old_weights_that_are_unavailable`.

**Cost.** None.
