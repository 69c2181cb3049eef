# Attempts at four limits of learning and privacy

Each is a known issue of 0.5.0, and **none of these rules is in the product.** All pools use `small` and format version 6, in one process. No value was tuned, and each seed ran once.
The first three sections use `experiments/weight_rules.py`, on seeds 81, 82 and 83. Pairs are the held-out ratios at 1 and 5 steps.

The other attempts are with their bugs: [turnover](turnover.md#the-rules), [organizations](organizations.md#what-remains-weaker), [a shared penalty](bugs/coalition-penalizes-honest-sites.md) and [the conversion](bugs/old-format-limits.md).

## A coalition within the gates

Known 16. [The limits for a group](group-limits.md#results) left one rule to measure: the margin on the gain raises only the steady weight, so a fill replaces most of such a delta. It had turned 81% into 94% on the seed that was examined.

| Improvement kept under the adapted 6 of 20 | Seed 81 | 82 | 83 |
|---|---|---|---|
| The product | 94% | 86% | 96% |
| The rule | 89% | 89% | 89% |

So that seed was luck. The rule raises the worst case by 3 points and lowers the mean by 3, before any attack is adapted to it. Honest pools end 0.001 worse.

## Unusual sites

Known 58, and the pilot's damped deltas. Eight ordinary sites, one with twice the contrast and one with half run for 10 rounds.

| Rule | Weight with twice the contrast | With half | Mean last ratios |
|---|---|---|---|
| The product | 0.86, 0.60, 0.57 | 1.00, 0.73, 0.48 | 0.385 / 0.350 |
| The gates on growth, shrinkage and contraction fall reciprocally too | 0.86, 0.59, 0.58 | 1.00, 0.75, 0.48 | 0.386 / 0.351 |
| Each site scales its frames until their changes have the public RMS | 1.00, 1.00, 1.00 | 1.00, 1.00, 1.00 | 0.387 / 0.356 |

The pilot's delta was damped by the shrinkage, so we expected the first rule to help. Here those gates hardly bind. It would raise the pilot's weight only from 0.016 to 0.14, by calculation, and weaken the gates against a contraction of the weights.

The second rule restores the weight, and costs about 8% of the 5-step improvement. It cannot tell a dim camera from a slow robot, so it rescales ordinary sites too. Every export and score would need the same gain.
A real site already has a [camera adapter](bugs/needless-camera-adapter.md), which these simulated ones lack. It passes its test at 6 of 12 such sites. The next thing to try is that adapter with a lower threshold, for a contrast far from 1.

## The speed of learning

Known 67. Every model predicts [steps that are too short](turnover.md#the-learning-at-5-steps), and four sites [gain too little in two rounds](bugs/eased-tests.md#the-gain-in-two-rounds). Cells are means of the three seeds.

| Rule | 4 sites: gain in 2 rounds | After 24 | 8 sites: gain in 2 rounds | After 24 |
|---|---|---|---|---|
| The product | 0.0355 | 0.391 / 0.361 | 0.0399 | 0.347 / 0.329 |
| No outer decay of the predictor's last layer | 0.0366 | 0.390 / 0.360 | 0.0425 | 0.345 / 0.326 |
| An outer rate of at least 1.25, with its momentum | 0.0297 | 0.376 / 0.355 | | |

The first gains a tenth of what scaling that layer once had gained, probably because the sites' training then pulls it up less. The test needs 18% more in two rounds, and gets 3% with four sites.
The second overshoots in those two rounds, but is ahead on each seed after 24. Pools of four [already come close to the regression limit](long-runs.md#results), so it needs those long runs before it can be adopted.

## The color of the light

Known 36. A site's varying white balance leaves [a trace of its floor plan](turnover.md#pools-without-turnover), from which no plan had been recovered. **With three shadow pools and new seeds, two were.**
`experiments/light_components.py` also removes the two largest components of the frames' static part. Five of 20 sites vary their red and blue gains from 30%, on seeds 97 to 99.

| Rule | Floor plans of 15 | Mean score of the true directions | Mean ratios after 12 rounds | Three pools on real logs |
|---|---|---|---|---|
| The product | 2 | 3.3 | 0.363 / 0.340 | 0.61, 0.59, 0.27 |
| The rule | 0 | 0.7 | 0.362 / 0.337 | 0.61, 0.43, 0.30 |

**It is promising, and not shown to be safe.** We found no way to apply it only where the light varies. The two largest components have 14 to 28 times the median variance without that variation, and 16 to 36 times with it.
In an ordinary site they are probably the boxes, which the rule would then hide from training, and not from the exported model. The ratios would hardly show that.
Adopting it needs the planning figures, and the floor plans, the old pool and the coalition [on new seeds](long-runs.md#what-050-had-on-new-seeds), all with the rule at every site. None of those was run.

The entry's other parts had no attempt: 64 features, fewer than 4,096 transitions, slowly changing scenes, and pools of 256 or more.
