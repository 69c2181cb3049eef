# Printed commands did not quote paths

**IDs:** pilot 14. **Found by:** a model running a pilot from the manual.

**How it showed.** `coframe cluster up my pool`.

**Cause.** No quoting.

**Fix.** `shlex.quote` in `pool init`, `pool export`, `site join` and `demo`.

**Test.** `tests/site/test_enrollment.py::test_join_that_ended_before_it_wrote_the_settings_can_be_repeated`

**Cost.** None.
