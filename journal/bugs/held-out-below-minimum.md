# Held-out episodes kept a growing site below its minimum

**IDs:** connectors-d 3. **Found by:** a model testing the clients and connectors.

**How it showed.** With 3,960 transitions and a `min_transition_count` of 4,000, a site held out two episodes. With 4,356 it still declined with `disclosure_limit`.

**Cause.** The margin applied only to a site that already had the minimum, and an episode never changes sides.

**Fix.** Below the minimum, where the site trains no round, the side of a held-out episode is not stored. Once the logs reach the minimum, it is assigned like any new episode, under the margin. Stored sides, also those of 0.3.0, never change.

**Failed fix.** Holding out nothing below the minimum took `site finetune` and `tuned_export_path` from small sites.

**Test.** `tests/logs/test_site_logs.py::test_episodes_held_out_below_the_minimum_are_released_to_reach_it`

**Cost.** Below the minimum, each rescan reads the start of those episodes again, and new recordings can replace them. A site that 0.3.0 left short still needs more recordings.
