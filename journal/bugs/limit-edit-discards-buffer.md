# An edit of a limit discarded the buffer

**ID:** `site 10` of 0.5.0. **Found by:** a model testing the site daemon and its logs.

**How it showed.** During an outage of the store, an edit of `max_submissions_per_day` made the daemon submit nothing until the store returned.

**Cause.** Any change of the declaration creates another `SiteAgent`, which created another `SiteLogs`.

**Fix.** `run_site` owns the `SiteLogs`, and gives it the new limits if nothing else differs and `site apply` has not resolved the inputs again. It compares stems by content, because each session decodes its own. A rescan's split now takes the present minimum of transitions, not that of the first source.

**Test.** `tests/site/test_limit_edits.py`

**Cost.** None.
