# One unreadable file stopped a site that selects or holds out episodes

**IDs:** clients-c 8. **Found by:** a model testing the clients.

**How it showed.** The report's trigger is lost, and two cases fit its summary. With one truncated file among those that `episodes` selects, all logs were unusable: `has no episode`. With a truncated `.coframe-held-out.safetensors`, `site run` exited at its start.

**Cause.** An unreadable file lists no episodes, so their names counted as typing errors. The start tolerated only a `LogError`.

**Fix.** While some file is unreadable, a name without a match is a missing episode, and the site trains on the others. With a damaged held-out file, the daemon keeps running, `site status` names the file, and deleting it is enough.

**Test.** `tests/logs/test_mixed_logs.py::test_unreadable_file_of_a_selected_episode_excludes_no_other` and `tests/site/test_local_faults.py::test_daemon_names_a_damaged_held_out_file_until_it_is_deleted`.

**Cost.** Beside an unreadable file, a mistyped name is reported but not refused.
