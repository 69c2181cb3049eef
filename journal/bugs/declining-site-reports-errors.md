# A declining site sent an error report

**IDs:** site 15. **Found by:** a model testing the site.

**How it showed.** A site whose logs were too small sent ratios from them.

**Cause.** Only `report_errors` was checked.

**Fix.** The report also needs `check_submission` to pass, and the last decided round not to be declined.

**Test.** `tests/site/test_limits.py::test_declining_site_sends_no_error_report`

**Cost.** Administrators see no error of such a site.
