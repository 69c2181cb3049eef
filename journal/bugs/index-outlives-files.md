# A running site read changed files with its old index

**IDs:** first-pass clients 4, 10, 12. **Found by:** a model testing the clients and connectors.

**How it showed.** After a renumbering a site trained on held-out episodes, and after an edit it paired actions with other frames. With only held-out episodes left, it crashed.

**Cause.** Clips were read by path, whatever the files held by then.

**Fix.** If an episode's files have changed, its content must be known on its side. Otherwise it is skipped and the site rescans. Skipping every changed file was rejected, because a recorder that appends would stop all training. No training episode is a `LogError`.

**Test.** `tests/logs/test_changed_logs.py::test_renumbered_files_do_not_cross_sides_before_the_rescan`

**Cost.** 8 bytes of memory for each episode, and a hash for each clip of a changed file.
