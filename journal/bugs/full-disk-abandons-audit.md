# A disk that was full for 3 s cost the audit

**IDs:** site 7, site lead (trace fills the disk). **Found by:** a model testing the site.

**How it showed.** The running site got `audit_timeout` twice and was suspended. `site status` showed only `local_error`.

**Cause.** After an `OSError`, `run_round` only waited for the outcome.

**Fix.** It resumes the pending delta until the round ends. A trace that could not be written is deleted at once. The status gives the verdict beside the error.

**Test.** `tests/site/test_local_faults.py::test_audit_is_answered_once_the_disk_has_space`, `tests/site/test_local_faults.py::test_verdict_appears_beside_a_local_error`

**Cost.** None.
