# The weight of honest sites, and a coalition's deficit

## Problem

Honest pools lowered some sites for good, to 33 of 256, and nobody knew why. That is unfair, and a changing share [shows a floor plan](centering-recovery.md#one-scene-the-drift-of-the-shares).
And a nearly converged pool kept [half of its improvement](audit-width-and-harm.md#why-the-nearly-converged-pool-keeps-so-little) when 3 of 10 sites forged 16 biases.

## The cause

We suspected the contrast, since a site with half of it also lost weight. **Normalizing each site's contrast changed nothing:** the same four of 20 sites fell to 32 to 134 on seed 1, against 35 to 130.
They are the slowest robots: a low drive gain, or a high inertia. Such a delta shortens the predicted step, which the validation episodes dislike.

| Seed 1, rounds 7 to 32, every site at full weight; Q16 | Gain | Effect | 1-step increase | 5-step increase |
|---|---|---|---|---|
| The three slowest robots | −134, −114, −71, each ± 70 | 278 to 293 | 223 to 249 | 738 to 817 |
| The median site | About 500 | About 315 | −130 | −90 |
| Full weight needed | 125 or more | | 177 or less | 491 or less |

They are the tail of one distribution. The gates' limits come from the first rounds, where every gain is high, and three gates counted the same fact: a quarter for the gain, times a half for an increase.

## The margins

A delta with an ordinary effect now gets a margin on its gain, and on both increases. [The format page](../docs/formats/version-5.md#verdict) has the arithmetic.

| Version | Slowest sites' weight | Adapted attack, seed 7 (89% before) | Verdict |
|---|---|---|---|
| Margins for every delta | 254 | 81% | A coalition spends them on a larger effect |
| **Margins that end at twice the typical effect** | 242 | 84%; 87% for an attack that aims at them | Chosen |
| Only the margins on the increases | Not run | 88% | The quarter stays |

In three pools of 96 rounds on fresh seeds, the lowest mean share of the last 32 rounds is 208, 238 and 251. No honest site got a penalty.
Unusual sites, relative to their weight under format version 4, as the mean of seeds 4 to 6:

| Twice the contrast | Half | Twice as fast | 256 transitions |
|---|---|---|---|
| 138% | 121% (was 76%; 92% on the worst seed) | 119% | 130% |

In absolute terms the first two keep 0.68 and 0.39 of a weight, because their deltas really are worse on the validation episodes. A gain in the site's input transform would end that; its test is still expected to fail.

## The deficit

**The margins alone broke the tiny pool:** three copies of one delta with a negative gain left 12% to 45% of the improvement. One slow robot is harmless, and 30% that pull one way are not.
So the review now sums the round's negative gains, and penalizes them once their mean exceeds a tenth of the effect. A penalty also ends the fills, which had repeated the forger's first delta.

| Rule; improvement × 1,000 after 6 rounds, about 9.7 for the honest sites alone | Three honest copies | False biases | Honest site-rounds penalized, simulated* |
|---|---|---|---|
| Before | 7.2 | 6.0 | |
| A penalty for each gain below −1.5 effects | 5.8 | 9.0 | |
| The mean deficit below 0 | 9.0 | 9.2 | Not simulated: it fires in any converged pool |
| Below the median less two median distances of the better half | 9.5 | 9.1 | 1.3% |
| Less two mean distances | 8.5 | 8.8 | 0.4% |
| Less three | 7.8 | 7.6 | 0% |

\* Twenty normal gains of 500 ± 400. The other cells are means of two to four round seeds, which differ by a third. The product has 7/4 mean distances, and the margin on the gain starts at half of the typical effect.

`benchmarks/learning/converged.py`, on seven fresh sets of sites, as a share of the improvement without the coalition. In an eighth set, even the honest sites made the model worse under both rules.

| | Honest sites alone | False biases | Fitted strips | The same, also backward | Swapped frames | Steered inputs |
|---|---|---|---|---|---|---|
| Before | 0.0092 | 88% | 89% | 89% | 90% | 71% |
| Now | 0.0098 | 92% | 74% | 71% | 85% | 82% |

**So the reported case is fixed, and the goal of 85% is not met.** The 54% was one unlucky pool, and over these five cases the absolute improvement is the same as before.
False biases that are mixed into an honest delta to stay within the margins left 90% or more, on two sets. The other twelve cases left at least 92% there.

## What it costs

| Fresh seeds, 6 of 20 hostile | 21 | 22 | 23 |
|---|---|---|---|
| The adapted attack | 84% | 80% | 78% |
| The earlier gates, against the same attack with a higher target for its gain | 87% | 85% | |
| With a further penalty for a low gain together with a low agreement | | 81%; 78% and 82% for two attacks that were adapted to it | |
| With the margin only in the steady weight, so that a fill replaces three quarters of such a delta | 87% | 83% | |

**So the goal of 85% is now missed at 20 sites.** The attack's gain swings with the oscillation that it causes, and the earlier gates damped it in its worst rounds. A slow robot's gain is as low, but steady. The last row uses that, and is the next thing to measure on honest pools;
a pool without steady shares would need the margin as it is. A limit on each site's distance from its own earlier gains would use it fully.

**Fair weights also cost learning.** After 32 rounds the held-out ratios are 0.310 / 0.293 and 0.321 / 0.307 on seeds 1 and 2, against 0.303 / 0.279 and 0.317 / 0.299: 3% and 8% of the improvement.
The weight decay shortens the predicted steps, and damping the slow robots had offset that by accident. Half the decay gave 0.300 / 0.287 on seed 1. We left it, since it moves every calibrated limit.

## Changing shares

On seeds 31 to 33, the method for drifting shares recovered 1 of 60 floor plans. The one on seed 32 is of a site that missed round 1, as four others did.
On seed 34 one site left and one joined: their best AUCs are 0.87 and 0.77, and another member's plan matched, as did 1.7% of other warehouses.

**That channel is bounded, and not closed.** The pool with a site and the pool without it differ by that site, however slowly it fades. Only a simultaneous change of other shares can mask that.
Such a mask must last, so it costs those sites weight, and each event gives a member one more mixture of *their* plans. We did not build it. Tests now hold the bound: turnover changes no other site's share, and no honest site loses its share.

## The other figures, with these rules

| Run | Result |
|---|---|
| 1,000 rounds of 8 sites, seed 31 | No round skipped or reverted in the first 984. Of 20 sampled revisions, none is worse than an earlier one by more than 0.002 / 0.004. |
| Cameras turn by 30°, with stale withheld episodes: the share of the gain with fresh ones, at 1 / 5 steps | 96% / 96% in rounds 985 to 1,000, of which two were skipped. After 64 rounds, 102% / 104% and 95% / 95% on seeds 32 and 33. |
| Floor plans from 96 revisions, seeds 31 to 33 | First layer: 0 of 60. The eight methods: 1 of 60, and 1.5% of other warehouses. |
| What centering keeps on equal inputs, seed 31 only | 99% / 92% |
| The known oscillation attack, 6 of 20 | 100%, 95%, 97% |
| The adapted attack, 30 of 100, seed 21 only | 90% |

[Tighter limits for a group](group-limits.md) and [the leak of turnover](turnover.md) continue this entry.
