# `site status --json` printed a warning before its JSON

- **Found by** a model testing the fix of [bug-unnamed-damaged-site-files.md](unnamed-damaged-site-files.md).
- **How it showed:** with a missing or damaged `state.json` during a pending round, the command exited 0, and its standard output was not valid JSON.
- **Cause:** the command uses no client, so nothing directed the log to standard error.
- **Fix:** it configures the log itself.
- **Test:** `tests/site/test_directory_sweep.py::test_status_without_the_state_file_prints_only_json`.
- **Cost:** none.
