# A batch undercounted mid-sized data sets by up to a half

**ID:** `site 11` of 0.5.0. **Found by:** a model testing the site daemon and its logs.

**How it showed.** 40 data sets of 200 episodes gave an estimate of 655,906 transitions instead of about 1,000,800, and too small a share of the buffer.

**Cause.** The drawn count was rounded down to whole runs of 16, and kept its probability.

**Fix.** The last run is shorter, so a subset has exactly the drawn count.

**Test.** `tests/logs/test_sampled_changes.py::test_subset_has_all_drawn_episodes_with_equal_probabilities`

**Cost.** None.
