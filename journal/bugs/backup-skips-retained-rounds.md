# A backup left out deltas that a restore with a longer retention had returned to the pool

**Found by:** a model testing the fixes of 0.6.0. The fix of [another bug](backup-skips-references.md) caused it, so no release had it.

**How it showed.** An incremental backup had every round of a pool with a short retention, and was restored with a longer one. The next backup in a new
directory exited 0 without the deltas of the old rounds, which the pool held and kept.

**Cause.** It requested no submission up to the newest round that had ever expired.

**Fix.** It skips only the rounds that the current retention lets expire. A timeout counts as a deletion only in the rounds between the two, and never for a reference.

**Test.** `tests/administration/test_steady_shares.py::test_backup_requests_of_the_expired_rounds_only_the_references`

**Cost.** After a raised retention, a new backup directory costs one request for each deleted submission, as in 0.5.0.
