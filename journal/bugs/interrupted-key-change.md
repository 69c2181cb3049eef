# An interrupted join or rotation left the member refused

**IDs:** site leads (join, rotate-key). **Found by:** a model testing the site.

**How it showed.** After a killed `rotate-key` the daemon was refused until someone repeated it. A `join` killed before it wrote `site.toml` could not be repeated.

**Cause.** Only `rotate-key` read `credentials.next.json`. A repeated join always made a new key, for which the invitation was spent.

**Fix.** After a refusal, the daemon and every command activate the next key if the pool accepts it. A repeated join falls back to the directory's key.

**Test.** `tests/site/test_enrollment.py::test_command_completes_a_rotation_that_only_the_pool_has_finished`, `tests/site/test_enrollment.py::test_join_that_ended_before_it_wrote_the_settings_can_be_repeated`

**Cost.** None.
