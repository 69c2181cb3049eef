# A recovery waited for a log that no member had

**Found by:** the search of recovery schedules, in seed 500923092.

**How it showed.** A pool without witnesses appoints a new site, and all nodes stop before any member has stored that entry. They restart, and a member promises the new epoch. Before that recovery ends, the nodes are replaced by a backup or older disks.
Every member then answered, and the pool still waited, until `pool reconcile --abandon-sites`.

**Cause.** The appointment begins an [era](../pool-log.md). A promise of a later era proves that a log of that era has existed, so the recovery waited for that log. Only the replaced disks had it.

**Fix.** If the adopted log has no witnesses, the recovery may resume one era after it (`awaits_later_era` in `node/recovery/mode.py`). It awaits every enrolled site and administrator anyway, and an appointment names only sites whose enrollment an administrator has stored.
So no entry of that era was final. A promise makes nothing final, and the same pool always resumed if nobody had made one. The options were reasoned; the [model](../witness-enrollments.md) has no eras, so it checks only the rule without this wait.

| Option | Why it lost or won |
|---|---|
| Never wait for an era | An administrator's directory that is rolled back with the nodes lacks a discontinuity. The promise is then its only evidence. |
| Resume in a still later era | That entry would have no promises. If nobody stored it, it would later outrank final entries of the other disks. |
| Send the log before each promise | A recovering pool would have to sign the head of a log that nobody has confirmed. |
| **One era, and only after a log without witnesses** | After a log with witnesses, only a discontinuity begins the next era. Two eras need one too, or two unstored appointments in a row. Both still wait. |

**Cost.** A promise no longer reveals a discontinuity of a pool that had no witnesses. That matters only beside [an outdated administrator's directory](enrollment-missing-from-log.md), and only if the promising site stored no later entry.

**Test.** In `tests/deterministic/recovery/test_scripted_outages.py`, `test_restore_before_an_unstored_appointment_resumes_once_every_member_has_answered` was the expected failure. It also starts the lost disks afterward.
`test_promise_from_after_a_discontinuity_keeps_earlier_disks_from_resuming` covers the wait that remains.
