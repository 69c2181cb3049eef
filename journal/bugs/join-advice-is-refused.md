# `site join` advised a command that fails

**IDs:** pilot 4. **Found by:** a model running a pilot from the manual.

**How it showed.** `site join --min-transition-count 0` was refused after the first join.

**Cause.** The message is printed only once `site.toml` exists.

**Fix.** It names the key of `site.toml`.

**Test.** `tests/site/test_commands.py::test_join_warns_of_small_logs_and_names_the_setting`

**Cost.** None.
