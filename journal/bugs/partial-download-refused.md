# A partial download of a large data set was refused

**ID:** `site 5` of 0.5.0. **Found by:** a model testing the site daemon and its logs.

**How it showed.** With 40 of 95,000 listed episodes present, `site join` exited with "has no readable episode".

**Cause.** A batch without a usable episode grew only if it had no recording, or if `episodes` was set.

**Fix.** It grows up to all logs while its episodes are absent. While they are unreadable it grows 16-fold at most, because a wrong option makes every file unreadable and must not cost a pass over a million.

**Test.** `tests/logs/test_sampled_changes.py::test_partial_download_of_a_large_data_set_has_all_present_episodes`

**Cost.** Logs without any readable episode are refused after about 21 batches instead of one.
