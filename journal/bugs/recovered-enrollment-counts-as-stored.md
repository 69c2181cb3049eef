# A recovery forgot that no administrator had stored an enrollment

**ID:** new; two gaps in [the rule for the first sites](enrollment-missing-from-log.md).

**Found by:** a model that read that rule, as a lead. Both forked in the simulator; the second showed while the first was traced.

**How it showed.** A pool has no witnesses, and the HTTP API enrolls a site, so the first administrator's log lacks it.

1. A second administrator, enrolled in the same way, gives its log to older disks. The first one promises, and its command ends before the pool resumes. The second one's acknowledgment then counted.
2. The pool is restored from a backup that has the enrollment, and `pool reconcile` ends before the pool resumes. The restored pool needed no acknowledgment at all.

The site was appointed, and made revisions final. Disks from before its enrollment then resumed on the first administrator's answer, and reused their numbers.

**Cause.** `unstored_index` and `unstored_administrators` are in the log's state, and not in the log. An adoption set only the first, and a restore neither.

**Fix.** Before it installs a log, a recovery lists each administrator whose enrollment its disks lack and no final entry has. A restore whose log is not final sets the index, and lists all administrators but its own.

**Cost.** None once sites are the witnesses, since a final entry clears both. Before that, an earlier administrator, or the restoring one, must run a command after the pool has resumed. `pool reconcile` does that if it waits to the end.

**Limit.** A backup does not say whether the restoring administrator's own enrollment was stored. That remains [a lead](0.5.0-leads.md).

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_enrollment_that_only_a_recovered_log_has_starts_no_second_chain`
