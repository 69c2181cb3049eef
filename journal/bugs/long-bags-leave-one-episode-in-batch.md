# With long split bags, a batch had about one recording

**ID:** `site 3` of 0.5.0. **Found by:** a model testing the site daemon and its logs.

**How it showed.** Of 52 listings of 14 bags of 60 files, 38 had no held-out episode, and 2 had no training episode, which stopped the site.

**Cause.** A batch was sized in files, and stopped growing once its estimated frame count sufficed.

**Fix.** A batch grows until it has 8 usable episodes, or 64 for evaluations, or all. Logs of fewer than 64 episodes are so always one batch, and a new site holds out its tenth by quota.

**Test.** `tests/logs/test_sampled_changes.py::test_evaluation_batch_of_split_bags_grows_by_recordings_and_not_by_files`

**Cost.** Such a site indexes at least 64 whole bags, or all, at its start and at a rescan, and 8 at a refill, instead of about one.
