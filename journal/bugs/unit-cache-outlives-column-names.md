# The unit cache kept a corrected data set refused

**Found by:** a model testing the clients.

**How it showed.** After two swapped names in `meta/info.json` were corrected, `site join` still reported another unit until `.coframe-cache` was deleted.

**Cause.** The version of a cached result covered the episode's data files, but not its recording's column names.

**Fix.** The version covers the names and the frame count, as that of cached features does. The repeated `site join` exits 0.

**Tests.** In `tests/logs/test_column_identity.py`, `test_unit_check_is_repeated_after_the_column_names_are_corrected`.

**Cost.** None.
