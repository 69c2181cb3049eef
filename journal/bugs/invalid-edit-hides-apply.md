# A later typo in `site.toml` hid a committed `site apply`

**ID:** `second clients 3` of 0.5.0. **Found by:** a model testing the clients.

**How it showed.** After the removal of a source was committed, an unrelated key was misspelled. The running site kept training on that source, with no warning.

**Cause.** The daemon read both files in one call, and took any error for "no change".

**Fix.** `SettingsMonitor` reads them separately, and lasts as long as the process. The last valid `site.toml` stands for an unreadable one, a later commit supersedes its declared keys, and each round logs a warning.

**Test.** `tests/site/test_settings_monitor.py::test_daemon_keeps_its_settings_and_follows_a_commit_without_a_valid_file`

**Cost.** None.
