# A reputation from three linear measurements

## Problem

In format version 4, a hostile 30% left 68% to 79% of the improvement. Its review looked for *similar* deltas: a count of copies, two spectral filters, an instability and an effect limit. A coalition hides similarity
with noise that sums to zero over its members, so each new filter met a new kind of noise. Honest sites with one view are similar too, so the filters were also too timid.

A measurement that is *linear* in the delta has neither fault: the members' mean value is that of their mean delta, which is what does the harm.

All runs use `small` for 16 rounds, without audits. **Kept** is the 1-step improvement over the genesis, divided by that of the honest sites alone.

## Candidates

We recorded four attacks and ten unusual sites on seed 1, under version 4. Values are in thousandths of the ratio at a quarter of the delta, less the round's median, averaged over the rounds.

| Measurement | Usual sites | Unusual sites | The four coalitions | Verdict |
|---|---|---|---|---|
| The derivative of the result's withheld ratio by the site's share | −6 to 6 | −9 to 5 | −1, 2, 10, 11 | Too close. It also needs a gradient, and the payloads again after the close. |
| The product of the delta's effect with the other deltas' mean effect | −0.9 to 0.3 | −1.2 to 1.3 | −0.2, 0.4, 1.0, 1.5 | Misses the worst attack, which pushes along the momentum |
| **Twice the product with the update's effect (overshoot)** | −3 to 2 | −3 to 3 | 7 to 11 | Chosen |

The derivative is the overshoot less the gain. We expected it to be the best, since it is the harm itself. But honest gains differ persistently by site, and that spread hides the coalition.

A float prototype had kept 92% to 95% with the derivative, and 100% with limits on each delta's distance from its site's offset. Those limits need a second vector for every site, at every pool size, and 84% to 96% remained
against an adapted attack. We did not build them.

**Overshoot alone is not enough.** Early learning is nearly linear in the rate, so a coalition does harm by contributing nothing. Such deltas have an *agreement* (median cosine with the others) of about 0, against 0.45 in round 1.
A site with 256 transitions has 0.18, which sets the margin.

**Nor are both.** Honest agreements fall to 0.04 by round 12, and in the tests' tiny pool they are negative from round 2, because the offsets sum to zero. There a coalition that steps back to the genesis still left 59% to 73%.
Its cosine with the previous update is −0.4 to −0.7, and honest ones are above −0.1: the *reversal*.

## Each step's gain

| Change | Seeds | Before | After |
|---|---|---|---|
| Retiring version 4's filters; 12 rounds | 1 | | 66% to 88% for four attacks |
| Overshoot and agreement | 1 | 78% for the worst attack under version 4 | 96% to 100% for seven attacks |
| Reversal; tiny pool | 1 to 3 | 69%, 59%, 73% | 104%, 84%, 108% |
| A slope of 24 in place of 14 for the agreement | 4 to 6, then 7 to 9 | 96%, 98%, 93% | 99%, 99%, 100% |
| No cap on the reversal's penalty, and a limit of 3 spreads in place of 4; tiny pool | 1 to 8, pooled | 87% | 95% |

The tiny pool is chaotic: its single seeds range from 69% to 140% in the last row. So its test, which fixes seed 1, shows little more than that the penalty applies.

## A bug that the tuning missed

The first version penalized a low agreement in every round. Ten honest tiny sites then ended at a mean weight of 0.23, and barely learned. Near convergence, a penalty moves the model away from its site, whose
agreement then falls further. Our own pools had 14 sites or more, whose agreements stay nearer to 0. The penalty now needs a median agreement of 1/8. After that, six honest tiny pools of 8 to 24 sites had no penalty in 24 rounds.
The price: **a coalition that only dilutes, and starts after the first rounds, is not penalized.** The weight by gain still applies to it.

## Results

Seeds 7, 8 and 9 were not used for tuning. Version 4's figures are from seeds 1 to 3.

| Attack | Version 4 | 6 of 20 | 30 of 100 |
|---|---|---|---|
| Oscillation with noise in the predictions | 68% to 79% | 99%, 99%, 100% | 100%, 99%, 100% |
| Oscillation near the honest mean | 84% to 87% at 100 sites | 100%, 97%, 98% | 97%, 98%, 98% |
| **Optimized within the new limits** | | **88%, 89%, 90%** | **85%, 89%, 90%** |

On seed 7, 6 of 20 left 101% by stepping back to the genesis or against recent updates, 99% while imitating an honest site, 99% by attacking only in the last two rounds, and 97% by [staying away](steady-shares.md#what-failed).
On seed 1, before the last changes, four other adapted variants left 87% to 93%, one of them by submitting only in every third round. The author of the rule wrote all adapted attacks.

We could not lower the overshoot's limit to reach 90%: honest deltas already reach 0.93 of it. Under attack, one honest site of 70 fell to a reputation of 0.79, and none in a pool of 20.

Unusual honest sites keep this part of their weight under version 4, fills included, as the mean of seeds 4 to 6 (before the last three changes):

| Twice the contrast | Half the contrast | Twice as fast | 256 transitions | Six with one camera angle |
|---|---|---|---|---|
| 91% (82% on one seed) | 123% | 100% | 96% | 101% to 118% |

## What version 5 no longer has

The count of copies, both spectral filters, the instability, the effect limit and their calibration. The per-delta gates and the weight by gain stay, because a penalty acts only from the next round.
The review keeps one number for each site, as before. The overshoot costs one more forward pass after the close: 34 ms of CPU for `full`.

Not measured: `full`, real logs, pools below eight sites (which get no penalty, also for copies), and an honest minority whose robots differ so much that it does not agree with the others in the first rounds.
The agreement's penalty would leave that minority 1/32 of a weight, from which it recovers in 40 rounds.
