# A site whose enrollment the administrator's log lacks is not awaited

**ID:** the rest of [known 1](disks-before-first-sites-fork.md).

**Found by:** the developers, and reproduced in the simulator by a model testing the witness rules.

**How it shows.** The nodes return to disks on which no site is a witness yet. An administrator's command resumes them, although a site that was enrolled later has made revisions final. Their numbers recur.

**Cause.** The recovery learns of such a site only from the log in the administrator's directory. That lacks an enrollment that was made through the HTTP API, with read-only credentials,
with another copy of the directory, or by a command that died before it stored the entry.

**Fix.** The nodes appoint the first sites only once an administrator has acknowledged the newest enrollment's entry (`unstored_index` in the log's state). Until then no revision is final, so a rollback has nothing to fork.
A log that a recovery adopts needs that acknowledgment again, since a site may have sent it. Later enrollments need none: sites witness them.
At first the core worker cleared the index from the stored reply. A test on real processes that restarts right after `pool enroll` then waited for a second command. The API worker now clears it before it replies.

**Cost.** `pool enroll` stores its entry anyway, so it costs one more write. A pool that is enrolled only through the API withholds its first revision until any `coframe pool` command has run, and its status says so.
The same holds after a discontinuity or the revocation of all sites.

## A second copy of the directory

The directory that answered the recovery could be another than the one that had acknowledged: a second copy, or read-only credentials, which acknowledged from memory.
The nodes, that directory and the running sites then hold exactly what a new pool holds after a restart. So no message and no clock can tell the two apart, and a witness must be one directory.

| Option | Why it lost or won |
|---|---|
| Only read-only credentials do not acknowledge | The writable copy that then must is not the one that answers later. |
| Each restart without witnesses needs the root key | Its holder has no more evidence than the directory. The numbers would still recur, only under a discontinuity. |
| A site of each earlier enrollment must store the first appointment | Disks without any site still fork, and a first site that never runs blocks the pool. |
| The nodes register each directory, and wait for all | A temporary copy would block every later recovery. A handover is safe only while sites can make it final, and so not at a discontinuity. |
| **One directory is the *original*, and every other abstains** | Built. The original cannot know that it was copied, but a copy can. |

The directory that founds the pool, or joins it, stores an empty file and a record of its `st_ctime_ns`. No tool copies that time, and a rename keeps it. An inode number would recur on two fresh volumes, and survive a `cp` over the original.
A copy still stores the log and offers it to a recovery, but neither acknowledges nor promises. A read-only original promises only with the log that it has on disk. A restore's directory [replaces its source](restore-leaves-two-originals.md) as the original.
`pool reconcile` and `simulate` refuse where the pool would wait for them in vain. `pool reconcile --no-other-copies` makes a copy the original. That is the operator's statement that no other directory is used again, which only they can know.

**A new administrator was the same hole.** I found it while asking how else a copy could get an acknowledgment. The HTTP API, or a copy, enrolls a second administrator, who enrolls a site and acknowledges that.
Earlier disks know only the first one, whose log has neither. The simulator forked. The log's state now lists `unstored_administrators`, whose acknowledgments count only after an earlier administrator or the sites have stored their enrollment.

**Cost.** A directory that was moved to another disk, restored from a backup, or changed by `chown -R` needs `--no-other-copies` once: before the first sites, after a discontinuity or a restore, or after an outage of over an hour. Each command reads two more small files.

## Directories of earlier releases

At first each writable directory that 0.5.0 had used became an original, and the upgrade only said to keep one. But the manual asks for an offline copy of `pool/`, which has a log. On a real node, that copy resumed older disks, and was the source of a restore that needed no answer.
The nodes of such a rollback hold what they hold right after the upgrade, so only the operator can tell. These were reasoned:

| Option | Why it lost or won |
|---|---|
| Compare the log file's `st_ctime` with its `st_mtime` | That shows `cp -a`, but not `cp -r`. |
| The first directory that meets a serving pool | The copy can meet it too, and a restore or an expired contact has no serving pool. |
| **It is a copy until `reconcile --no-other-copies`** | Built. A restore's output is also a copy unless its source has a claim, whichever release wrote it. |

**Cost.** One option in one command for each administrator, in the upgrade from 0.5.0. A pool whose witnesses answer within the hour does not wait for it.

## What stays open

- **A disk image** of the administrator's machine restores the stamp too. It is the original, rolled back. With the nodes rolled back as well, every machine that the recovery can name holds what it held when resuming was right, so it has nobody to wait for.
  It could only refuse every restart before the first sites and after a long outage, and the root key that ended the wait would have no more evidence. No fix is possible. The expected failure is `test_administrator_that_is_rolled_back_with_the_nodes_starts_no_second_chain`.
- **A wrong `--no-other-copies`** leads to the same state.
- **A copy from before 0.5.0** becomes an original with its first command. Refusing would close this, and was not attempted: a restart during that upgrade awaits the administrator, so its repeated `pool upgrade` would stop.
  A fork needs disks without witnesses, and that none of their sites has stored a later entry, although the upgrade waits for all of them.

**Test.** `tests/administration/test_copied_directory.py`, on real nodes, has the copies, since the simulator has no directories. In `tests/deterministic/recovery/test_scripted_outages.py`: `test_enrollment_that_no_administrator_has_stored_starts_no_second_chain`,
`test_site_is_awaited_once_a_later_command_has_stored_its_enrollment` and `test_administrator_whom_no_earlier_one_has_stored_starts_no_second_chain`.
