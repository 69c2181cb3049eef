# Penalties for a coalition, by default

## Problem

[The review](gate-review.md) left 30 of 100 sites able to keep the pool at 57% to 63% of its improvement, and to force a halving in most rounds.
The spectral filter named them, but its penalties were off, because it also names honest sites with one view and sites that others imitate.
We needed a test that separates the two kinds of group.

A percentage is the 1-step improvement kept after 16 rounds. Unless stated, 6 of 20 sites attack, on one seed and without audits.

## The cause

In the directions that validation sees best, one round of local training corrects 1.1 times the error. With a rate of 1.5 and a momentum of 1/2, the
outer step then resonates with a period of about four rounds, and we estimate that it quadruples the error that a push in phase causes. The error raises every gain, and a gate lets
a gain offset a delta's second-order term, which we call its **effect**. So the next push may be larger. The halving is a symptom: an attack that avoids it did as much harm.

## What does not separate them

We recorded every delta's gain, effect and sketches in 21 runs, and tried the statistics on those records.

| Test | Honest groups | Attacks | Verdict |
|---|---|---|---|
| The result improves without the group, by a quadratic model of the validation error | By 0.003 to 0.021 in every round, for six sites of one warehouse | By up to 0.039, but **it got worse** in 15 of 16 rounds of the attack with a disguised effect | Wrong way round. An honest group's bias does not accumulate, and a coalition hides a slow harm behind a quick gain. |
| The group agrees less with the majority than others do | The median agreement, or more | About 0 against 0.1 to 0.4 | Separates, but agreeing costs the oscillating attack nothing: it then left 59%. |
| Keep the momentum after a halving: the published update | | 72%, from 66% | Adopted, since it also removes a rule. Too little alone. |
| The same with the update before its halving | | 59% to 76% for one attack, but 93% to 86% for another | Rejected. It needs more state. |

We did not build a choice among several steps for each round. A coalition could force the smaller step as it forces the halving, and each candidate delays the publication.

## What does

| Statistic | Honest pools, with or without a group | Oscillating attacks |
|---|---|---|
| The largest variance of the effects, in median effects, beyond an eigenvalue of 2 | Up to 0.08 with 20 sites, and 0.11 with 70; 0.16 for 30 sites of one warehouse | Mostly 0.12 to 0.38; **0.04** with noise in the predictions, which the filter on the weights then sees |
| The median gain divided by the median effect, after round 1 | 0.4 to 1.8, and 2.1 in round 2 of five sites; negative on real logs | Above 2 within a few rounds |

The honest majority sets the second: its gains grow with the part of the base's error that one round corrects, while its effects stay at 0.005 to 0.008. A static bias
raises it little, and an oscillation cannot avoid it. We call the ramp of that ratio from 1.75 to 2.25 the **instability**. A halving or a regression raises it too.

The filter now runs on the deltas' sketches and on sketches of their effects, and its groups are penalized in proportion to the instability. A group that opposes the majority is penalized in any round.

| Step | Kept, or the reason |
|---|---|
| The filter's own weights as penalties, with the momentum kept | 66% to 91%, 59% to 93%, and 64% to 80% for the disguised effect |
| Twice that penalty, and a limit of 5/32 in place of 1/8 | The filter stops at its limit, where the group still has influence. Clean pools of 70 sites were near 1/8. |
| The instability falls by only 1/4 in a round | A push shows in the next round's gains, so one attack pushed in every second round and was never named in an unstable one. With both steps, the disguised effect left 86%. |
| A member with less than half of the group's median reduction is spared | An imitated site lies less far out than its imitators, who add their harm. In the unit test it is named and keeps its weight. |
| A group has at least 3 sites, and fewer than half | **Our first version penalized all three honest sites of a pool of four**: beside one outlier, the others are a group. |
| A member's effect must resemble its group's by 11/16 | **The second version penalized the tail of the honest effects**: 14 of 69 sites with real logs after two chance halvings, which cost 2.4% at round 10, and under attack one site kept 0.29 of its weight. Their cosines were at most 0.63, and the attackers' at least 0.96. On the recorded rounds, the condition removed every honest site and no attacker. **But the disguised effect fell back to 67%**; we had not recorded that attack. |

Clean pools of 14, 20 and 70 sites reached the same ratios as before, one of them over 150 rounds with two unstable ones and no penalty. The price is 256 more bytes in each slot, and a second pass of the filter.

## One site in a small pool

In the best-revision case of [version 3's gates](gates-version-3.md), three sites overfit one real episode each, and the clean result is an early revision that the reverts preserve. The attacker
does its harm in its five rounds, by replacing that revision. The typical gain lags by a round, so in round 3 the honest sites had a weight of 64 each, and the attacker 256.

| Rule, with the middle half of the public logs withheld | Held-out ratio after 45 rounds, clean | With the attacker |
|---|---|---|
| Before | 0.45, 0.60, 0.48 | 0.60, 0.67, 0.66 |
| A halved or slowed round without a new best revision counts toward the release | 0.51, 0.64, 0.71 | 0.76, 0.80, 0.80 |
| **No weight by gain after a round of fewer than 8 deltas** | 0.50, 0.60, 0.49 | 0.57, 0.61, 0.63 |

We had guessed that the release came too late, but these sites only overfit further once it comes. The adopted rule cost five synthetic sites 1.4% of 30 rounds' improvement, on one seed.

## What remains

[A second review](gate-review.md) used these penalties against honest sites. Since then, instability penalizes only a group in the effects, from a similarity of 7/8,
and an oscillation limits the effects. That page has the current figures and gaps.

- A coalition that only slows the pool, and opposes it by less than 1/16, is named but not penalized by default.
- On real logs the median gain is negative, so the ratio has to rise further, and the calibrated variance limit is higher. We ran no attack on real logs or on `full`.
