# `finetune --data` applied the site's episode selection to other logs

**IDs:** connectors-d 6. **Found by:** a model testing the connectors.

**How it showed.** With `episodes = ["demo_1*"]` in `site.toml`, `finetune --data OTHER` used 31 of the other file's 120 episodes, with no message. It also stored the sides of those episodes as the site's, and applied the site's `min_transition_count` to them.

**Cause.** Only `evaluate` dropped the selection for other logs.

**Fix.** Both commands load their settings through one function. `finetune` splits other logs with a temporary copy of the site's held-out file, and no minimum. `run` and `disclosure` keep the selection with any `--data`, because there it limits what the site discloses.

**Test.** `tests/site/test_exports.py::test_tuning_applies_the_sites_episode_selection_only_to_its_own_logs`.

**Cost.** None.
