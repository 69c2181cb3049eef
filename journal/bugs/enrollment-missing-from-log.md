# A site whose enrollment the administrator's log lacks is not awaited

**ID:** the rest of [known 1](disks-before-first-sites-fork.md). It is open.

**Found by:** the developers, and reproduced in the simulator by a model testing the witness rules.

**How it shows.** The nodes return to disks on which no site is a witness yet. An administrator's command resumes them, although a site that was enrolled later has made revisions final. Their numbers recur.

**Cause.** The recovery learns of such a site only from the log in the administrator's directory. That lacks an enrollment that was made through the HTTP API, with read-only credentials,
with another copy of the directory, or by a command that died before it stored the entry.

**Attempts.** None was built. The nodes could appoint the first sites only once an administrator has stored their enrollment. That would stall each pool that is administered through the API, and still fail for a second copy of the directory.
Until then, run any `coframe pool` command in each copy after the first enrollment.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_enrollment_that_no_administrator_has_stored_starts_no_second_chain`, an expected failure.
