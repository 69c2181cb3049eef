# The start check does not wait for sites that were upgraded after the snapshot

**IDs:** start-check review 1. **Found by:** a model testing the [start check](forks-from-old-disks.md).

**How it showed.** A node started from a snapshot of the time when its two sites ran 0.3.0. They now ran 0.4.0 and connected after 3 s, but the check had ended at once, and rounds 3 and 4 opened a second time.

**Cause.** The check left out each site whose recorded release cannot answer. That record is on the disk that the check doubts, and a snapshot before an upgrade is a usual one.

**Fix.** The check waits for every active site that has reported any release. Disks from before 0.3.0 have no such records, and began no check at all; if they have a revision after the genesis, it now waits for every active site.

**Test.** `tests/node/test_start_check.py::test_a_site_that_was_upgraded_after_the_snapshot_is_awaited` and `test_all_sites_are_awaited_on_disks_that_recorded_no_releases`

**Cost.** While a site runs an earlier release, each restart of all nodes delays an opening or a publication by 10 s.
