# A directory marker was read as a damaged log

**Found by:** a model testing the dependencies (dependencies 9 and public-reports 10 of 0.5.0).

**How it showed.** The empty object `run.mcap/` was listed as unreadable.

**Cause.** obstore removes the final slash, and a marker was recognized only by a name without a dot.

**Fix.** An empty object with a log's name is a marker if the listing of that prefix is not empty.

**Test.** `tests/logs/test_store_logs.py::test_directory_marker_with_the_suffix_of_a_log_is_no_log`

**Cost.** One listing for each such object.
