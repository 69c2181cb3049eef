# Small pools get worse unnoticed (open in part)

- **ID:** model 7. Found by a model that measured pools on real logs.
- **How it shows:** three sites with one episode each overfit, and the held-out ratio rises for many rounds without a revert; see [the learning page](../../docs/learning.md#real-logs).
- **Cause:** with one withheld episode, the standard error of the result's check is larger than `regression_limit`. A smaller one [reverted honest results](../small-pools.md).
- **Fix, in format version 4:** the narrow standard error applies after 16 revisions without a new best one, and reverts no longer release the best revision. On
  [new seeds](../version4-combining.md#the-check-of-the-result), the last 1-step ratio falls from 0.58 to 0.49 on average, and on split 3 from 0.54 to 0.46.
- **Fix, in format version 5:** the standard error excuses at most `regression_limit`; see below.
- **Fix, in format version 6** (known 20 of 0.5.0): [the sites object](../site-objections.md) to a loss on their own held-out episodes, or [on the public ones](#sites-without-held-out-episodes).
- **Open:** a loss that neither the public nor the withheld episodes show, if no site holds any out. `tests/aggregation/test_site_votes.py::test_pool_limits_a_loss_that_neither_withheld_nor_public_episodes_show` is expected to fail.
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

## Sites without held-out episodes

A site with fewer than 8 episodes holds none out, so it abstained. `experiments/votes_of_small_sites.py` compares two things that it could vote with: the public episodes, and the last fifth of its own recording, which it then does not train on.
Cells give the largest rise of the 1-step ratio on recordings that the pool does not have. Neither rule has a tuned value.

| Pool | Abstain | The last fifth | **The public episodes** |
|---|---|---|---|
| Tiny model, 3 sites of 6 episodes that include the withheld ones; 40 rounds, 4 seeds | 0.34 to 0.39 | 0.06 to 0.12 | 0.08 to 0.11 |
| The same, with 2 withheld episodes of another warehouse | 0.07 to 0.18 | 0.02 to 0.06 | 0.04 to 0.10 |
| `small`, 3 sites of one real episode; 24 rounds, 8 splits | 0.03, 0.04, 0.06, 0.10, 0.15, 0.22, 1.42, 2.14 | 0.13, 0.05, 0.13, 0.08, 0.17, 0.13, 0.79, 1.83 | 0.02, 0.03, 0.05, 0.05, 0.09, 0.15, 0.52, 1.70 |
| Their mean ratio in the last 8 rounds; their reverts | 0.807; 18 | 0.796; 30 | 0.713; 39 |

We expected the site's own last fifth to win, since the public episodes come from the same two recordings as the withheld ones. It wins on synthetic sites. On real ones it costs scarce training data, and raised the error in four splits.
The public episodes lowered the rise in all eight. In those runs a site without an objection voted false. The product abstains instead, which gave the same figures on the five splits that we repeated.

**Fix.** A site without held-out episodes, and with fewer than 32,000 transitions, scores each base on the public episodes. It sends an objection or nothing: an approval could overrule the withheld episodes with ones that every site can train on.
A larger site still abstains. [It hardly overfits](../small-pools.md#with-more-data), and a pool that learns new scenes can get worse on the public episodes, which no command replaces. The nodes' rules are unchanged.

On real processes, the manual's example ran for 24 rounds. It had 0.415 at revision 10, as before. The sites objected in rounds 14 to 16, `pool explain` named that, and round 17 started from the best revision.

**What remains.** The two largest rises are far beyond the limit under every rule, because the episodes that the pool can score show them only in part. The status of those two pools had an objection or an inconclusive check in 22 and 23 of the 24 rounds.

**Tests.** `tests/aggregation/test_site_votes.py::test_pool_limits_a_loss_that_the_withheld_episodes_do_not_show[False]`, which was an expected failure, and `tests/site/test_site_model.py::test_small_site_without_held_out_episodes_only_objects`.

**Cost.** Such pools revert twice as often. One whose sites' scenes are unlike the public ones [can stop learning](public-episodes-stall-small-pool.md), until the sites have 8 episodes or set `held_out`; its notice says so.
