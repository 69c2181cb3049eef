# Held-out episodes kept a growing site below its minimum

**IDs:** connectors-d 3. **Found by:** a model testing the clients and connectors.

**How it showed.** With 3,960 transitions and a `min_transition_count` of 4,000, a site held out two episodes. With 4,356 it still declined with `disclosure_limit`.

**Cause.** The margin applied only to a site that already had the minimum, and an episode never changes sides.

**Fix.** The margin always applies, as docs/logs.md states. Episodes that are already held out stay held out. The test's case below the minimum had expected 2 held-out episodes, and now expects 0.

**Test.** `tests/logs/test_site_logs.py::test_held_out_episodes_do_not_count_and_never_cost_the_minimum`

**Cost.** A new site below its minimum has no held-out episodes to evaluate on.
