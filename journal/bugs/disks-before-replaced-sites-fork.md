# Disks from before all sites were replaced forked the pool log

**ID:** `known 2` of 0.5.0, which called it inherent.

**Found by:** the search of recovery schedules, once in 43,000.

**How it showed.** All sites were revoked and a new one was appointed. After a rollback the administrator answered before that site, and the final appointment was replaced.

**Cause.** That of [the first sites](disks-before-first-sites-fork.md).

**Fix.** The same rule, which also applies after a discontinuity.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_disks_from_before_the_sites_that_follow_the_last_revoked_one_start_no_second_log`

**Cost.** A restart after a discontinuity, and before the next appointment, waits for the abandoned sites again unless they were revoked.
