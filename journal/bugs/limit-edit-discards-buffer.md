# An edit of a limit discards the buffer

**ID:** `site 10` of 0.5.0. **Found by:** a model testing the site daemon and its logs.

**How it showed.** During an outage of the store, an edit of `max_submissions_per_day` made the daemon submit nothing until the store returned.

**Cause.** Any change of the declaration creates another `SiteAgent`, and with it another `SiteLogs`.

**Open.** Not tried: keep the `SiteLogs` if the inputs are equal, and give it the new limits.

**Test.** `tests/site/test_limit_edits.py::test_edit_of_a_limit_keeps_the_buffer`, expected to fail.
