# The spectral filter

## Problem

A coalition that hides its similarity behind noise leaves 100 sites 77% to 82% of their improvement, and `pool explain` named nobody. But a group that
shifts the mean must add variance along that direction, and the sketches show it.

## Cost

A Gram matrix for 4,000 sites has 16 million entries, and each pass would read it 24 times. We iterate on the 4,000 x 1,024 sketches instead, with
integers that float64 holds exactly, so BLAS gives the same bits everywhere. Later passes start from the previous direction and take 4 iterations.

| Review of random sketches, CPU seconds | 400 sites | 4,000 sites |
|---|---|---|
| Version 2 | 0.007 | 0.6 |
| Version 3, with or without a coalition of 30% | 0.017 | 0.8 |

It needs only the verdicts, so it now runs while the nodes combine the round. The filter named exactly 120 and 1,200 deltas in those coalitions.
It weighs deltas without their penalties; otherwise a penalized group would vanish from it and recover.

## Calibration

Honest sites with real logs have a variance of 0.04 to 0.05, and the limit that suits the warehouse is 0.016. With that, the filter named about 44 of 69
honest sites in most rounds. `pool init` now takes three times the largest variance of its simulation, which was 0.019 there. We did not calibrate from
a pool's own history, because a coalition could raise that limit slowly.

| 69 honest sites with one real episode each | Improvement lost to the penalties |
|---|---|
| The limit of 0.016, 12 public episodes, 10 rounds | 1.4%, and 2.7% in an earlier run; the mean weight fell from 206 to 117 |
| The calibrated limit, 12 public episodes, 10 rounds | None: the same ratios |
| The calibrated limit, 2 public episodes, 8 rounds | None: the same ratios |

A higher limit also hides more. We did not measure attacks against the limits of real logs.

## Why the penalties are off

They have since become the default [in unstable rounds](coalition-penalties.md).

They meet the condition that we had set, a cost of at most 3% on real logs. But they break a more important rule: no minority may control what happens to
another site. The filter cannot tell a coalition from honest sites with one view. With six sites that trained correctly on an honest site's warehouse, it named
19% of their deltas and 1% of the other sites' on one seed of three. So the default only names the group, and an administrator decides.

With `gates.max_coalition_penalty = 3`, a disguised coalition of 30 of 100 sites left 98% on one seed. The best attack is then to stay within the limit;
`docs/learning.md` has its figures.
