# A repeated join with other logs wrote an invalid `site.toml`

**Found by:** a model testing the fix for [repeated joins](repeated-join-drops-settings.md).

**How it showed.** Without `site.toml`, `site join --data OTHER` failed on `sampling.source_weights`.

**Cause.** It restored the weights of the previous sources beside the new `data`.

**Fix.** It keeps only the weights of the sources that `data` has.

**Test.** `tests/site/test_settings.py::test_settings_that_are_restored_with_other_data_keep_only_its_weights`

**Cost.** None.
