# The stored `data` depended on the join's working directory

**IDs:** pilot 8. **Found by:** a model running a pilot from the manual.

**How it showed.** `site run` failed once that directory was deleted.

**Cause.** `absolute()` keeps `..`.

**Fix.** The path is resolved up to its last `..`. Later links stay links.

**Test.** `tests/site/test_enrollment.py::test_join_that_ended_before_it_wrote_the_settings_can_be_repeated`

**Cost.** None.
