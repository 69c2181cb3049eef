# A recovery waits for a log that no member has

**Found by:** the search of recovery schedules, in seed 500923092. It is open.

**How it showed.** A pool without witnesses appoints a new site, and all nodes stop before any member has stored that entry. They restart, and a member promises the new epoch. Before that recovery ends, the nodes are replaced by a backup or older disks.
Every member then answers, and the pool still waits. Its message asked to start "1 more of these sites: none is left".

**Cause.** The appointment begins an [era](../pool-log.md). A promise of a later era proves that a log of that era has existed, so the recovery waits for that log (`has_newest_era` in `node/recovery/mode.py`). Only the replaced disks had it.

**What was done.** The message now names the two remedies that keep everything: the newest disks, or a site that was enrolled later. Otherwise `pool reconcile --abandon-sites` resumes the pool. In this case it gives up no final revision, since no witness has stored an entry of that era.

**Not tried.** The pool could resume once every member of the installed log has answered. But an appointment and a discontinuity raise the era alike, and the later log may have witnesses that the installed one does not name.
The promise is then the only evidence of it besides the administrator's log. That weakens a rule against forks, and needs a run of the [model](../witness-enrollments.md) first.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_restore_before_an_unstored_appointment_resumes_once_every_member_has_answered` is a strict expected failure. Before it raises, it requires the new message, and a revision after the discontinuity.
The search still reports such a seed as a violation.
