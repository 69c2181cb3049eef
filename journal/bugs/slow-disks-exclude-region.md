# Slow disks on all nodes excluded a healthy region

**Found by:** a model testing the rules for congested links. It came with [those rules](../congested-links.md#slow-disks-look-like-a-congested-link).

**How it showed.** With healthy links and every disk at 2.5 MB/s, the pool logged `region_bypassed` and worked without one region, so it had no margin meanwhile.

**Cause.** Bytes that wait for a peer's disk count as a link's backlog, while the third region's measurement touched no disk.

**A fix that failed.** `experiments/undelivered_backlog.patch` counted only the bytes that TCP had not delivered. It only changed which region was excluded.

**Fix.** The third region also sends writes of 4 kB, with an fsync. It keeps only a region in which one has completed within the measurement's least duration, 1.5 s or more. A backlog of 3 s in front of a disk fails that.
If only one end has slow disks, that end is the one to be bypassed. The backlog is still reported as congestion, which now causes only a measurement.

Writing the measurement's zeros to disk was rejected on paper: it would add hundreds of MB to a loaded disk, and any rate is three times that of a stalled link.

**Test.** `tests/deterministic/test_congested_links.py::test_backlog_of_slow_disks_excludes_no_region_in_favor_of_another_slow_one`. It replaces an expected failure that showed only the backlog, and which the failed patch had passed.

**Measured,** in one run of `benchmarks/workloads/regions/slow-disks.toml` on 4 shared cores: the round with slow disks bypassed no region and took 80 s, and the next round bypassed its slow region.

**Cost.** A congested link stays in use while every disk of the better region takes over 1.5 s for an fsync. That was not measured with 400 sites.
