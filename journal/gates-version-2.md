# The gates for the feature ratio

## Problem

With steered inputs, 6 of 20 sites cost a version 1 pool 28% to 34% of its improvement, and all-zero inputs got up to the full weight. The goal was
to keep 85% against attacks that are optimized for the gates. Evaluation was also the coordinator's largest cost, at 18 GMAC a delta.

**We did not reach 85% for every attack.** `docs/learning.md` has the final figures. Those below are the 1-step improvement kept after 16 rounds, by
14 honest sites beside 6 unaudited attackers. Each is one seed, with the gates as they stood at that step.

## What one delta shows

After 12 rounds, two honest deltas are nearly orthogonal, and each has a cosine of −0.04 to 0.20 with the mean of the others. At a quarter of its
length, an honest delta lowers the ratio by 0 to 0.004 in first order, and raises it by 0.003 to 0.007 in second order. The pool gains about 0.005 a round.
So progress is a small common part under each site's own noise, and an attacker needs only a short delta to cancel it.

## What we kept

| Rule | Attack | Kept |
|---|---|---|
| Similar deltas share one weight | Six copies of a delta that leads back to the genesis | 97% |
| A quarter of the weight without a first-order gain | Harmless noise of the typical norm | 85% without it, 98% with it |
| The clip follows the last round's median norm | Honest norms fall to 0.6 of the calibrated clip by round 12 | Not measured alone |
| The weight falls as 1/excess, not exponentially | None: three times brighter frames had weights of 1 to 3 of 256 | |

**No weight changes after sealing.** Subtracting a coalition from the partial sums would read its payloads again while every site waits. Each verdict
carries a 1 kB sketch instead, and the comparison sets penalties for the next round. A coalition gets one round at full weight. It then needs about 19
rounds of distinct deltas to recover. The sketch stays out of the report: a `small` delta reveals a floor plan even under noise of ten times its RMS,
and 1,024 projections of it are about that informative.

**Similarity is measured above each delta's own median cosine.** Honest cosines are about 0.3 in the first rounds. With the median of all pairs as the
baseline, 30% of the sites could pull it to 0 and have the honest ones counted as copies.

**The gain needs no second evaluation.** The change of the squared error is `2·e·Δ + |Δ|²`, and both terms come from the same predictions.

**Fewer operations.** The feature ratio encodes one frame for each sample, not up to three. `full` uses 96 samples with 24 rollouts, and recomputes 48 of
the 512 probe embeddings: the 16 with the largest errors, which could move the rotation most, and 32 in secret. That is 3.5 GMAC, by count.

## What failed

| Idea | Result |
|---|---|
| Weight by agreement with the round's mean | No signal: by round 24, honest cosines are −0.12 to 0.10, and constant data has −0.09. |
| Weight in proportion to the gain, up to 1.5 times the median | A clean pool lost 4%. A coalition that adds a little of the validation gradient took 41% to 47% of the weight, and the pool kept 61% to 73%. |
| Faster learning by more weight decay, which no minority can dilute | Worse without any attack: 0.410 at 1/24 and 0.470 at 1/12, against 0.398 at 1/48. |
| Less decay, so that dilution matters less | 0.402 at 1/96, and 70% kept against 73%. |
| Twice the inner step | 0.368 without an attack, but open-loop planning fell from 79% to 69%. |
| An outer rate of 1.9 | 0.396, with planning at 68%. |

A wrong guess: we estimated 88% for the proportional weight, by scaling up the harm of an attacker that had to show a gain. That attacker had held only
12% of the weight. With more, it also made up to 12 of 16 updates overshoot, and they were halved.

## Measured, not built

Outer momentum speeds up a clean pool: 0.374 with 0.5, 0.373 with 0.7, and 0.367 with 0.6 at rate 2, against 0.394, with planning at 76% to 80%. With 0.7,
the disguised attack left 85% against 76%, but its curve was already flat, so we expect the gap to reopen. Momentum would make each round depend on the
previous update blob, in nodes, replay, backups and retention.

## What remains

The worst attack pushes against the pool's recent updates with a third of the clip norm. It hides the first-order harm behind a little of the validation
gradient, whose gain the honest sites undo in the next round. It hides its similarity behind noise that sums to zero over the coalition. Our version
puts that noise into feature directions that no frame uses, which a gate could detect. But the members' own honest deviations would serve as well, so we
did not add one. Each gate constrains one number, and the attacker has 134,144.
