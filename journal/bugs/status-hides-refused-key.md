# `site status` hid a refused key

**IDs:** site 16. **Found by:** a model testing the site.

**How it showed.** It said "not running", and named no problem.

**Cause.** The daemon waited without the directory's lock, and stored nothing.

**Fix.** It waits with the lock, and stores a notice.

**Test.** `tests/site/test_local_faults.py::test_status_of_a_site_whose_key_is_refused`

**Cost.** None.
