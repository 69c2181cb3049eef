# Another spelling of a column excluded a recording

**IDs:** connectors-d 4. **Found by:** a model testing the clients and connectors.

**How it showed.** Of two LeRobot data sets with the columns `pan` and `pan.pos`, one was unreadable, and 198 of 396 transitions remained. Each matched the pool alone.

**Cause.** Only the comparison with the pool ignored spelling. The index compared exact names.

**Fix.** Both use `find_counterparts`. No column serves for two names.

**Test.** `tests/logs/test_recording_selection.py::test_column_spelling_does_not_exclude_a_recording`

**Cost.** A scale applies by the spelling of most recordings, to all of them.
