# Tighter limits for a group

## Problem

[The margins for slow robots](honest-weights.md#what-it-costs) let 6 of 20 sites leave 78% to 84% of the improvement, against a goal of 85%. The coalition stayed just within each limit of the review.
Those limits are wide, because they admit one site with little or unusual data.

All runs use `small` for 16 rounds. A percentage is the 1-step improvement that is kept. The rule was tuned on seeds 4, 5 and 21 to 23, and figures without a seed are of seed 22, where the attack left 80%.

## Which limit matters

We constrained the attack in place of the rules, which needs no new rule for each trial.

| The attack also keeps | Kept | Verdict |
|---|---|---|
| Its reversal within 0.15, 0.1 or 0.05 of the honest one, in place of 0.27 | 81%, 84%, 80% | **Our first guess, and wrong.** It separates best, at seven deviations, but the previous update contains the coalition's own push. |
| Its agreement within 0.04 or 0 of the honest one | 84%, 90% | The honest mean corrects the coalition's earlier harm, so agreeing undoes it. |
| An overshoot of 0.004 or 0.003, in place of 0.007 | 86%, 88% | It feeds the resonance of the outer step. |
| Both 0.04 and 0.004 | 89% | |

| Other rules | Kept | Verdict |
|---|---|---|
| The margin on the gain only in the steady weight | 94%, because the attack then earned a penalty; 87% and 83% when it was adapted earlier | Not adopted. A fill repeats the previous delta, so a steady push passes, and each slow robot costs a fill in every round. |
| That margin shrinks as the median gain exceeds 1.5 effects | 95%, for the same reason | Not adopted. That ratio is 1.0 to 2.2 in honest pools, and 1.4 to 3.0 under attack. |
| Half the weight decay | 82% | No effect |
| A group's limits on agreement and reversal alone | 96%; 87% for an attack with a higher gain, whose model was far worse until a penalty in round 15 | Not enough |
| **Those, and one on the overshoot** | 86% to 95% for ten settings that were adapted to it, or to its draft | Chosen |

## The rule

One test serves three measurements. A delta's *shortfall* is its distance beyond a margin around the median, up to two margins. A penalty starts once the round's mean shortfall exceeds a quarter, and leaves at least 0.3 of a weight.
[The format page](../docs/formats/version-5.md#review) has the arithmetic. It needs no new state or field.

The overshoot is divided by the root of the delta's own effect. The coalition's effects are smaller than honest ones, so its plain overshoot was only two deviations out, and its cosine four. Noise that lowers the cosine uses up the gates' limits.

| What failed | Fix |
|---|---|
| A coalition at the median narrowed the overshoot's margin, and seven honest sites got a penalty. Replayed on recorded rounds, that worked in 41 of 390. | The margin is at least a cosine of 1/10: 4 of 390. |
| Ten honest tiny sites formed two camps, and five fell to a third of a weight. An existing test found it. | Agreement and reversal need a median agreement of 1/64. |
| Six honest sites with one camera angle came close to the limit as the pool converged. | Agreement and reversal need a median cosine of 3/32 with the previous update. |
| In a nearly converged tiny pool of ten, three copies and two honest deltas formed the better half. The other five were penalized, and one model ended worse than its genesis. | The rule needs 16 organizations. Those pools lose its benefit too: fitted strips left 88% to 90% with it, and leave 71% to 74%. |

With these, none of 549 recorded honest rounds earns a penalty: 241 of `small`, with unusual sites and groups, and 308 of tiny pools.

## Results

Seeds 25, 26 and 27 were first run after the rule and the attacks were fixed. [The manual](../docs/learning.md#coalitions) has the table.
**The goal of 85% is missed on one seed:** the strongest setting of seed 22 left 81%, 93% and 95%. On seed 25 it never earned a penalty. The attack of the problem above, now a known one, leaves 92%, 95% and 96%, against a goal of 95%.
With 30 of 100 sites both goals hold, but the attacks were not tuned at that size. The author of the rule adapted them.

On seed 25 we then added the two rules for the gain's margin that we had not adopted. With the margin only in the steady weight, the attack earned a penalty and left 94%; with the shrinking margin it left 88%.
The first is the next thing to measure, with its fills' cost on nodes.

## What remains

**A coalition can use the rule against honest sites.** Under attack, a few honest sites far from the median got its penalty too; the lowest mean weight was 0.67. In tiny pools of 14 widely differing sites and 6 copies, the copies took the median
in 7 of 16 runs, and four to nine honest sites were penalized. A further margin, 2/3 of the range from the 40th to the 90th percentile, spared two or three sites in two rounds, and we dropped it. With it, the 16 runs kept 98% of their summed improvement without the rule.
Six low honest values beside a tight majority look exactly like a coalition. [Format version 6](bugs/coalition-penalizes-honest-sites.md) spares the second case; the first has an expected-failure test.

Real logs, `full`, and attacks that start after round 16 were not run.
