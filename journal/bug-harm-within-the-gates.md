# A minority slows the learning, and costs honest sites weight (open)

- **IDs:** model 3, 11, 12 and 28. Found by the models that reviewed the gates.
- **Cause:** the gates judge a delta by public episodes and by its similarity to others. A harmful delta can stay within the range of honest ones, and honest unusual
  data can lie outside it. Each defense moves that boundary.
- **Fixes that failed:** those in [gate-review.md](gate-review.md) and [coalition-penalties.md](coalition-penalties.md), wider limits (shuffled actions then cost 10%), and
  [the better of the whole and the halved update](combining-attempts.md#the-better-of-the-whole-and-the-halved-update). Any fix changes the round format.
- **Tests:** `tests/known_issues/test_learning.py`, expected to fail, with a tiny model. The ranges are over three round seeds, of which the tests fix one.

| ID | Test | Measured |
|---|---|---|
| 3 | `test_six_hostile_sites_of_twenty_cost_under_a_twentieth_of_the_improvement` | They leave 65% to 69% after 10 rounds, without an audit. |
| 11 | `test_regression_is_skipped_after_repeated_reverts` | The ninth result is published, 0.43 worse than the best, with a limit of 0.05. A weight decay of 1 causes the reverts, not an attacker. |
| 12 | `test_oscillation_costs_no_honest_site_any_weight` | The effect limit leaves an honest site 78% to 96% of its weight. The test raises the gains as an oscillation does. |
| 28 | `test_honest_site_with_twice_the_contrast_keeps_three_quarters_of_its_weight` | It keeps 33% to 44%. |
