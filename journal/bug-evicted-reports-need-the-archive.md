# Evicted reports made an archive outage worse

**Found by:** a model testing the fixes to the blob store. Both came with [the eviction of reports](bug-reports-fill-disks.md), so no release has them.

**How it showed.** With a silent S3 endpoint and 12 evicted reports, the margin was still 0 at 80 s after a node's restart.
A site that had stopped in round 1 and returned in round 4 took part in no round while the archive was unreachable.

**Cause.** The check of each round read its report through the store, which had no backoff, so each took the timeout of 10 s.
The site asks for the outcome of its pending round first, and that needs the report. One request for space evicted all reports but two, and a disk with room for two rounds makes such requests in every round.

**Fix.** In the maintenance process, reads of the archive share the backoff of its listings. Reports are evicted for space only while no round is open, and once the request has lasted 10 s in which the node evicted nothing else.

**Still open.** The site still waits if the report is evicted. It could record the round without a verdict, but then a pool could avoid the evidence of a dropped delta by answering `unavailable`.

**Test.** In `tests/storage/blobs/test_archive_faults.py`: `test_silent_archive_costs_one_timeout_for_all_evicted_reports`, `test_reports_are_evicted_for_space_only_after_all_else`, and the expected failure `test_report_of_a_returning_site_is_readable_without_the_archive`.

**Cost.** A round that fits only without the reports opens 10 s later.
