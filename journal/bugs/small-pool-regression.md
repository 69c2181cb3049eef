# Small pools get worse unnoticed (open in part)

- **ID:** model 7. Found by a model that measured pools on real logs.
- **How it shows:** three sites with one episode each overfit, and the held-out ratio rises for many rounds without a revert; see [the learning page](../../docs/learning.md#real-logs).
- **Cause:** with one withheld episode, the standard error of the result's check is larger than `regression_limit`. A smaller one [reverted honest results](../small-pools.md).
- **Fix, in format version 4:** the narrow standard error applies after 16 revisions without a new best one, and reverts no longer release the best revision. On
  [new seeds](../version4-combining.md#the-check-of-the-result), the last 1-step ratio falls from 0.58 to 0.49 on average, and on split 3 from 0.54 to 0.46.
- **Fix, in format version 5:** the standard error excuses at most `regression_limit`; see below.
- **Fix, in format version 6** (known 20 of 0.5.0): [the sites object](../site-objections.md) to a loss on their own held-out episodes.
- **Open:** sites with fewer than 8 episodes hold none out, and one withheld episode does not show every rise on another. `tests/aggregation/test_site_votes.py::test_pool_limits_a_loss_that_the_withheld_episodes_do_not_show` has both cases.
- **Tests:** `test_small_pool_returns_to_its_best_revision_once_that_is_stale` in `tests/aggregation/test_version4_rounds.py`, which is expected to fail for version 3 in
  `tests/known_issues/test_format3_combining.py`. Version 5 has `tests/known_issues/test_learning.py::test_small_pool_publishes_no_revision_beyond_the_regression_limit`:
  without the fix, published revisions get 0.12 worse than the genesis, with a limit of 0.05.
- **Cost:** such pools revert 2.4 times as often, and skip one round in 120.

## A limit on the margin

The test's pool on four round seeds, by the most that the standard error may excuse. L is `regression_limit`.

| Margin | Unlimited | L | L / 2 | 0 |
|---|---|---|---|---|
| Largest held-out increase over the genesis | 0.105 to 0.132 | 0.031 to 0.032 | 0.017 to 0.024 | 0.010 to 0.012 |

We took the widest margin that keeps the limit, because narrow ones [reverted honest results](../small-pools.md). Those 93 episodes were not available, so we compared it on the first 12 splits of six real episodes,
with centered sites, 24 rounds and one seed:

| Margin | Held-out 1-step ratio, last ten rounds | Largest rise above an earlier revision | Reverts | Skips |
|---|---|---|---|---|
| Unlimited | 0.744 | 0.298 | 26 | 7 |
| L | 0.716 (paired difference −0.028 ± 0.016) | 0.205 | 35 | 3 |

A published revision is at most 2L worse than the best on the withheld episode, so the larger rises are those that this episode does not show.
