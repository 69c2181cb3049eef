# A site whose enrollment the administrator's log lacks is not awaited

**ID:** the rest of [known 1](disks-before-first-sites-fork.md). It is fixed for the HTTP API and for a command that dies, and open for an outdated directory.

**Found by:** the developers, and reproduced in the simulator by a model testing the witness rules.

**How it shows.** The nodes return to disks on which no site is a witness yet. An administrator's command resumes them, although a site that was enrolled later has made revisions final. Their numbers recur.

**Cause.** The recovery learns of such a site only from the log in the administrator's directory. That lacks an enrollment that was made through the HTTP API, with read-only credentials,
with another copy of the directory, or by a command that died before it stored the entry.

**Fix.** The nodes appoint the first sites only once an administrator has acknowledged the newest enrollment's entry (`unstored_index` in the log's state). Until then no revision is final, so a rollback has nothing to fork.
A log that a recovery adopts needs that acknowledgment again, since a site may have sent it. Later enrollments need none: sites witness them.
At first the core worker cleared the index from the stored reply. A test on real processes that restarts right after `pool enroll` then waited for a second command. The API worker now clears it before it replies.

**Cost.** `pool enroll` stores its entry anyway, so it costs one more write. A pool that is enrolled only through the API withholds its first revision until any `coframe pool` command has run, and its status says so.
The same holds after a discontinuity or the revocation of all sites.

**Open.** The directory that answers the recovery can be another than the one that acknowledged: a second copy, or read-only credentials, which acknowledge from memory.
The nodes, that directory and the running sites then hold exactly what a new pool holds after a restart, and the time says nothing either, since a new pool may be off for any time. Two refusals were considered, and neither was built:

| Option | Why not |
|---|---|
| Read-only credentials do not acknowledge | The writable copy that then must is not the one that answers later, so the fork stays. |
| Each restart without witnesses needs the root key | Its holder has no more evidence than the directory. The numbers would still recur, only under a discontinuity. |

Run any `coframe pool` command in each copy after the first enrollment.

**Test.** In `tests/deterministic/recovery/test_scripted_outages.py`: `test_enrollment_that_no_administrator_has_stored_starts_no_second_chain`, whose site now runs for 20 s where it had to publish before;
`test_site_is_awaited_once_a_later_command_has_stored_its_enrollment`; and the expected failure `test_outdated_copy_of_the_administrators_directory_starts_no_second_chain`.
