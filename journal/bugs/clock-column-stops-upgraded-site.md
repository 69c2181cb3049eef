# Leaving out a clock stopped a site of 0.5.0

**Found by:** a model testing the fixes of the log readers.

**How it showed.** After the upgrade, a site whose pool has the column `sequence` no longer matched it, and the error advised `action_field`. A site whose `action_names` named an unnamed clock had one name too many.

**Cause.** The readers left clocks out before the names and the pool were considered.

**Fix.** `select_pool_clocks` indexes the logs again with `clocks_are_inputs` if that gives a column of the pool, and says so. `action_names` and `state_names` may include the clocks.

**Test.** `tests/logs/test_matching.py::test_site_reads_a_clock_that_the_pool_has_as_a_column`, `tests/logs/test_representations.py::test_names_of_unnamed_columns_can_include_a_clock`

**Cost.** Such a site indexes each recording twice, unless it sets the assumption.
