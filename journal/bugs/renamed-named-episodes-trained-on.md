# Episodes that `held_out` names were trained on under another path

**ID:** `site 2` of 0.5.0. **Found by:** a model testing the site daemon and its logs.

**How it showed.** After the named directory was renamed, or got a link that sorts earlier, the site trained on all of its episodes.

**Cause.** The patterns were applied to the listed names in each scan, and nothing of the result was stored.

**Fix.** The held-out file stores the content keys of each pattern's episodes, and the patterns also match the path without links. If only a sample of a pattern's episodes has keys and the pattern then names none, the site refuses to train. See [sampled-logs-that-change.md](../sampled-logs-that-change.md).

**Test.** `tests/logs/test_sampled_changes.py::test_named_episodes_stay_held_out_under_another_path`, `::test_renamed_episodes_are_held_out_for_as_long_as_their_pattern_is_set`, `::test_pattern_names_a_directory_that_is_listed_under_a_link`, `::test_rename_of_more_named_episodes_than_were_read_stops_the_training`

**Cost.** At most 64 bytes for each named episode of an evaluation batch. A site that deletes all of a large named directory must remove its pattern.
