# A site that was revoked during its audit got an offense if the pool recovered

**ID:** `follow-up 8` of 0.5.0, and the cause of `guards 9`.

**Found by:** a model that followed up the other testers' leads.

**How it showed.** The verdict was `audit_timeout` instead of `key_withdrawn`.

**Cause.** The log omitted `key_withdrawals/`, and a revocation during a recovery did not write it.

**Fix.** Both do. A recovery keeps the records that a log of 0.5.0 lacks. A test lists the reason for each prefix that the log omits, and fails for a new one.

**Test.** `tests/node/test_log_entries.py::test_key_withdrawal_outlives_a_recovery`; `tests/node/test_logged_prefixes.py`

**Cost.** One more record in a snapshot for each withdrawn site.
