# A resumed delta and `site disclosure` skipped limits

**IDs:** site 2, pilot 7. **Found by:** a model testing the site, and a model running a pilot from the manual.

**How it showed.** A restarted site uploaded a delta that its new limits forbade. `site disclosure` named no limit for logs that were too small.

**Cause.** Three callers each made their own subset of the checks.

**Fix.** All use `check_submission` and `check_submission_rate`. The pending submission stores its transition count. The limits also stop the audit of a saved delta, which keeps it out of the revision.

**Test.** `tests/site/test_limits.py::test_pending_delta_is_checked_against_the_present_limits`, `tests/site/test_limits.py::test_disclosure_names_logs_that_are_too_small`

**Cost.** Tightening a limit during an audit costs an `audit_timeout`. An unsent delta of an earlier release has no count, and is dropped unless `min_transition_count` is 0. `site disclosure` indexes the logs.
