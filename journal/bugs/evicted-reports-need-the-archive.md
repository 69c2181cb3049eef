# Evicted reports made an archive outage worse

**Found by:** a model testing the fixes to the blob store. Both came with [the eviction of reports](reports-fill-disks.md), so no release has them.

**How it showed.** With a silent S3 endpoint and 12 evicted reports, the margin was still 0 at 80 s after a node's restart.
A site that had stopped in round 1 and returned in round 4 took part in no round while the archive was unreachable.

**Cause.** The check of each round read its report through the store, which had no backoff, so each took the timeout of 10 s.
The site asks for the outcome of its pending round first, and that needs the report. One request for space evicted all reports but two, and a disk with room for two rounds makes such requests in every round.

**Fix.** In the maintenance process, reads of the archive share the backoff of its listings. Reports are evicted for space only while no round is open, and once the request has lasted 10 s in which the node evicted nothing else.

A site whose requests keep failing, while the pool answers and has opened the round after the next, moves the signed record and the receipt to `unchecked` in its state and takes part again.
At the start of each later round it asks for that outcome in the background, and makes the usual checks.

**Rejected.** Only recording the round without a verdict: a pool could then avoid the evidence of a dropped delta by answering `unavailable`.

**Test.** In `tests/storage/blobs/test_archive_faults.py`: `test_silent_archive_costs_one_timeout_for_all_evicted_reports` and `test_reports_are_evicted_for_space_only_after_all_else`. `tests/site/test_unavailable_outcome.py`.

**Cost.** A round that fits only without the reports opens 10 s later. `state.json` has a new optional field.
