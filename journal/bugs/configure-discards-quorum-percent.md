# `pool configure` discarded a given `quorum_percent`

**IDs:** operations 12, configurations 4. **Found by:** a model testing the operator's tools, and another testing configurations.

**How it showed.** `--set rounds.quorum_percent=50 --set rounds.quorum=2` stored a percentage of 0, and a round published below the intended quorum.

**Cause.** The rule that a chosen quorum replaces the default percentage ran once for each source.

**Fix.** The sources are merged first.

**Test.** `tests/administration/test_pool_config_file.py::test_given_quorum_percent_applies_in_any_order`

**Cost.** None.
