# A quoted limit in site.toml gave a traceback

**IDs:** clients-c 9. **Found by:** a model testing the clients.

**How it showed.** With `min_quorum = "5"`, `site disclosure` ended with a `TypeError`.

**Cause.** The loader accepts a quoted number, but `min_quorum` and `min_local_steps` were then read again from the raw table.

**Fix.** The raw table supplies only the keys, and the converted settings their values.

**Test.** `tests/site/test_settings.py::test_quoted_limits_count_as_numbers`.

**Cost.** None.
