# A declining site sent an error report after a missed round

**IDs:** clients-e 2. **Found by:** a model testing the clients.

**How it showed.** A site with a frozen camera joined a running pool. Its first round was `not_on_roster`, and it reported its held-out ratio, although it declined every later round.

**Cause.** The fix in `bug-declining-site-reports-errors.md` took a new process for one that does not decline.

**Fix.** A process reports only after it has a receipt. The stored history does not count, because the logs and the limits can change at a restart.

**Test.** `tests/site/test_limits.py::test_missed_round_permits_no_error_report_before_the_first_receipt`

**Cost.** After a start, a site reports nothing until it has saved a delta. That report repeats the earlier scores.
