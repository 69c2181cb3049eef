# Above 500 steps, a site held out episodes that its limit needed

**IDs:** clients-e 4. **Found by:** a model testing the clients.

**How it showed.** With 600 steps, logs of 2,352 transitions met the required 2,220 at `site join`. The daemon held out an episode, and declined every round.

**Cause.** `HeldOutSplit` got `min_transition_count`, and not the count that the recipe requires.

**Fix.** It gets the count for the newest round's configuration, also in `site evaluate`, `site finetune`, `site disclosure` and `model export`, whose revision can have fewer steps. If the count falls while the logs are below it, the daemon assigns the provisional episodes again.

**Test.** `tests/site/test_agent.py::test_held_out_episodes_leave_the_transitions_that_a_long_recipe_requires`, `::test_provisional_episodes_are_assigned_again_once_the_recipe_is_shorter`

**Cost.** A stored side never changes, so an episode that was held out before the pool raised `local_steps` stays held out.
