# The gates of version 3

## Problem

An independent review of 0.2.0 found three wrong results in the gates:

- A `full` site replaced its ten worst probe embeddings, and a delta above the residual limit passed 46 of 100 draws.
- Four of 20 sites left the pool 3% of its improvement. Two resembled every honest site, which were then penalized as copies, and two set
  the median norm. Three sites could get a chosen site penalized, and honest sites with one view lost half of their weight.
- One site trained on the public validation episodes, and pinned a small pool to that overfitted revision.

Unless stated, a percentage is the 1-step improvement kept after 16 rounds by 14 honest sites beside 6 unaudited attackers, on one seed, with
the rules as they stood at that step. `docs/learning.md` has the final figures.

## Probes

All are recomputed now, and `full` has 128. Two honest `full` deltas, aligned on the first number of probes and measured on 1,000 other frames:

| Probes | Residual on the other frames | The same without the frame prior |
|---|---|---|
| 512 | 0.364, 0.349 | 0.332, 0.323 |
| **128** | 0.367, 0.351 | 0.361, 0.355 |
| 64 | 0.367, 0.351 | 0.437, 0.434 |
| 32 | 0.370, 0.355 | 0.682, 0.665 |

The gates would do with 64, but `to_genesis` and a site's own frame use the same probes without a prior. 128 probes cost 12 ms, against 8 ms
for the 48 of version 2. The payload still carries them: that is 16 kB, and a node that adds a delta again after a failure needs no encoder pass.

## Who is a copy

The medians now cover all accepted deltas, which ends the capture of the norm. The penalty is harder. Three sites that simulate a warehouse are
statistically the same as four honest sites in it, so **no rule on similarity alone can spare the victim**. Sites of one warehouse have a cosine of
0.75 in round 1 and 0.3 to 0.4 later, or 0.48 and 0.35 above their median cosine. A perfectly averaged imitation would reach 0.73 of that.

Dropping the penalty below that level is no option:

| Coalition's mean, in clip norms | Pairwise cosine | Median cosine with the others | Kept without any penalty |
|---|---|---|---|
| 0.35 | −0.04 | −0.09 | 85% |
| 0.65 | 0.33 | −0.19 | 76% |
| 0.99 | 0.97 | −0.34 | 50% |
| Honest sites of one warehouse, 64 rounds | 0.3 to 0.75 | at least +0.03 | 100% |

The third column is a property of the site's own delta and of the majority, so we first counted similar deltas only if they oppose the majority.
Then we attacked that: the coalition adds the transient part of the honest mean until it no longer opposes. That kept 77% with 20 sites, and
**64% with 100**, where 14 of 16 updates overshot and were halved. Every such delta had 2 to 7 times the honest median gain, which is what hides its
harm from validation. Counting similar deltas with an unusual gain too took the 20-site figure to 104%. With both conditions inside the
optimizer, three goals kept 90%, 96% and 99%. A later review found a worse attack on the halving (`gate-review.md`).

We rejected a test of agreement relative to the round's median. It would catch more, but also every honest group with another camera.

## A hole that 0.2.0 had too

The benchmark listed a disguised coalition that multiplies the weight decay, but it had never been run. It left **59% in version 2, and 39% with
momentum**. The shrinkage gate sees only the latent. Worse, honest deltas restore the weights, so the growth gate cut their weights to 1 of 256.

- A fifth gate bounds the contraction of the weights, as the growth gate does the opposite.
- Each gate gives full weight up to 1.5 times the last round's median. The refusal limits stay fixed.

Together they keep 93% against that attack. We did not measure them apart.

## The best revision

Held-out ratio after 45 rounds on split 1 of the real logs, when a fourth site trains on the public validation episodes for the first five. Without it, 0.45.

| Rule | Ratio |
|---|---|
| Version 2 | 1.74 |
| Release after 8 reverts, at the lowered rate | 1.01 |
| Release at the full rate | 0.74 |
| Withheld: the middle half of the public logs | 0.59 |
| **Withheld: the second quarter, and release** | 0.58 |

The second quarter is the farthest from the public episodes; on split 2 it also ended at 0.43 against 0.51. Both come from recordings that only
calibration used, so the public set lost nothing. Counting only consecutive reverts never triggered: the first round after a revert is just within the
limit. The count therefore runs from the last new best revision.

A released pool still halves harmful updates, although that slows its recovery. Otherwise a coalition that forces eight reverts would get eight rounds
in which a delta that is ruinous beyond the validation scale applies in full.

## Steadier weights

Blind separation lives on the variation of a site's weight. Most of it was the sampling noise of 256 rollouts, so `small` now uses 1,024.

| Change | Effect |
|---|---|
| 1,024 rollouts, and the limits that follow the median | 20 sites of 32,000 transitions: a mean coefficient of variation of 0.11 over 40 rounds, and about 16 sites stay at 256. On 69 real sites it fell from 0.48 to 0.32. |
| No weight by gain if the median gain is within the spread | 12 real sites: 0.27 to 0.24, together with the ramp of the momentum |
| Three times the full-weight limits | Rejected: 15% shuffled actions then kept 96% / 90%, against 99% / 101% |

Two to four unusual warehouses of 20 still vary between 18 and 256.
