# The outer rate of an old pool

## Problem

Up to format version 4 the outer rate was `min(1, 16 / revision)`: 1.7% after ten days. That was chosen on runs of 150 rounds with stationary data ([outer-step.md](outer-step.md)).
A review of 0.4.0 emulated ageing, changed every site's scenes, and found that the pool got 14% to 26% of the gain of the full rate.

## Options

| Option | Result |
|---|---|
| Restart the schedule when the mean delta agrees with the last update | 95% to 98% in that review's prototype, at 8 sites. It needs a threshold on a cosine that rises with the site count, one more integer in the history, and one more thing for a coalition to trigger. Not built. |
| A floor of 1/2 or 1/4 | 84% and 68% on that review's synthetic seed 1. Not built. |
| **No decay** | Below. It deletes a rule. |

The decay was meant to average out the noise of the mean. Removing it gains even on stationary data,
where the model is still learning at revision 1,000.

## Measurements

`python -m benchmarks.learning.ageing --seed S --age N`, with `--rate-decay` for the control. Every round is real: the integer trainer, the gates and the result check of `small`,
with synthetic sites of 8,192 transitions and no audits. The figures are 1-step / 5-step ratios on other episodes of the same warehouses. Seed 1 was used for tuning, and these were not.

| Seed | Sites | Rounds | With the decay | Without |
|---|---|---|---|---|
| 11 | 8 | 1,000 | 0.309 / 0.275 | 0.289 / 0.256 |
| 12 | 8 | 960 | 0.292 / 0.294 | 0.278 / 0.287 |
| 13 | 8 | 960 | 0.337 / 0.316 | 0.313 / 0.305 |
| 14 | 100 | 40 | 0.349 / 0.299 | 0.342 / 0.293 |

No round of these runs was skipped or reverted.

After seed 11's 1,000 rounds, the scenes changed for 16 more, with the old withheld episodes. The share is that of the gain without a decay and with fresh episodes.

| Rule | New backdrops and lighting | All cameras rotated by 30° |
|---|---|---|
| Decay | 0.629 to 0.592 (17%) | 0.573 to 0.542 (10%) |
| No decay, by itself | 0.623 to 0.486 (63%) | 0.570 to 0.495 (25%) |
| No decay, and [the sites' vote](stale-episodes.md) | 0.623 to 0.399 (103%) | 0.570 to 0.273 (99%) |

So the rate alone fixes little: the result check reverts what it gains.

Not measured: `full`, real logs, and changes of only some sites. Seed 11 ran on 998f6f23, 12 and 13 on 5536520c, and 14 on 6e93f88b; the penalties changed between them.
