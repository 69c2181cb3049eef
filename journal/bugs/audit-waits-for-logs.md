# A restarted site needed its logs to answer an audit

**IDs:** site 8. **Found by:** a model testing the site.

**How it showed.** With the log volume not mounted, each start exited, and the site was suspended.

**Cause.** The logs were indexed before the pending round was read.

**Fix.** The logs open beside the pending round. If they have matched with these settings before, a failure is recorded and the daemon goes on.

**Test.** `tests/site/test_local_faults.py::test_audit_and_daemon_continue_until_the_logs_are_mounted`

**Cost.** None.
