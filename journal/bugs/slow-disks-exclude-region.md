# Slow disks on all nodes exclude a healthy region

**Found by:** a model testing the rules for congested links. It came with [those rules](../congested-links.md#slow-disks-look-like-a-congested-link).

**How it shows.** With healthy links and every disk at 2.5 MB/s, the pool logs `region_bypassed` and works without one region, so it has no margin meanwhile. That round took 90 s, against 103 s before the rules.

**Cause.** Bytes that wait for a peer's disk count as a link's backlog, while the third region's measurement touches no disk.

**Open.** `experiments/undelivered_backlog.patch` only changed which region was excluded.

**Test.** The expected failure `tests/storage/blobs/test_bypassed_regions.py::test_bytes_that_wait_for_a_disk_are_no_congestion` shows only the false backlog, not the exclusion. That patch passes it, and so it is no proof of a fix.
