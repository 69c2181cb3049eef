# A minority slows the learning, and costs honest sites weight (open)

- **IDs:** model 3, 11, 12 and 28. Found by the models that reviewed the gates.
- **Cause:** the gates judge a delta by public episodes and by its similarity to others. A harmful delta can stay within the range of honest ones, and honest unusual
  data can lie outside it. Each defense moves that boundary.
- **Fixes that failed:** those in [gate-review.md](../gate-review.md) and [coalition-penalties.md](../coalition-penalties.md), wider limits (shuffled actions then cost 10%), and
  [the better of the whole and the halved update](../combining-attempts.md#the-better-of-the-whole-and-the-halved-update). Any fix changes the round format.
  [Full weight for a delta with a gain](../detection-attempts.md#full-weight-for-a-delta-with-a-gain) addresses 12 and 28, but was not tested against an attack tuned for it.
- **Model 11 is fixed in format version 4 for pools with withheld episodes**, which every new pool has. After eight reverts, version 3 published up to eight results however bad, with
  ratios of 35 / 259 in one experiment. That rule defended against overfitting to the public episodes, which withheld ones already prevent, so [it is gone](../version4-combining.md#the-check-of-the-result).
  The cost: a pool whose withheld episodes are unlike its sites' keeps reverting until the administrator replaces them. `test_regression_is_skipped_after_repeated_reverts` in
  `tests/aggregation/test_version4_rounds.py` shows the fix, and is expected to fail for version 3 in `tests/known_issues/test_format3_combining.py`.
  A pool from 0.2.0 or earlier has no withheld episodes until `pool configure --validation-logs`. It still publishes such results, if their ratios are below 1.
- **Models 3 and 12 are fixed in format version 5**, by [a reputation](../reputation.md) that replaces the filters and the effect limit. An adapted coalition still costs up to 15%.
- **Tests:** `tests/known_issues/test_learning.py`, of which those for open IDs are expected to fail. The table is for version 4, with a tiny model. The ranges are over three round seeds, of which the tests fix one.

| ID | Test | Measured |
|---|---|---|
| 3 | `test_six_hostile_sites_of_twenty_cost_under_a_twentieth_of_the_improvement` | They leave 65% to 69% after 10 rounds, without an audit. |
| 11 | `test_regression_is_skipped_after_repeated_reverts_without_withheld_episodes` | The ninth result is published, although its regression exceeds the limit. A weight decay of 1/2 causes the reverts, not an attacker. |
| 12 | `test_oscillation_costs_no_honest_site_any_weight` | The effect limit leaves an honest site 78% to 96% of its weight. The test raises the gains as an oscillation does. |
| 28 | `test_honest_site_with_twice_the_contrast_keeps_three_quarters_of_its_weight` | It keeps 33% to 44%. |
