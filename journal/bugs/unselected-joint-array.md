# A short array in an unused field refused a bag

**IDs:** logs 12. **Found by:** a model that tried public bug reports.

**How it showed.** 7 names with 6 velocities were refused, even with `action_field = "position"`.

**Cause.** Fields were validated before they were selected.

**Fix.** The mismatch is an error only for a selected field, and names the option.

**Test.** `tests/logs/test_bag_faults.py::test_short_array_matters_only_if_it_is_selected`

**Cost.** None.
