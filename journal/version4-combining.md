# The combining rules of format version 4

`experiments/version4_rules.py` runs one pool under the rules of versions 3 and 4, with the same genesis, round secrets and batches, in one process and without audits.
Pairs of figures are held-out ratios at 1 and 5 steps, averaged over the last ten rounds. ± is the standard error of the paired difference. Pools have a quorum of 3 unless stated.

## The weight cap

Its factor of 3/4 was not tuned. [The bug's page](bugs/quorum-counts-deltas-not-weight.md) has the alternatives. No honest round below missed its quorum.

| Honest pool | Runs | Capped rounds | Version 3 | Change with the cap |
|---|---|---|---|---|
| 3 synthetic sites, 16 rounds | 9 | 44% | 0.484 / 0.425 | +0.0015 ± 0.0009 / +0.0020 ± 0.0015 |
| 4 synthetic sites, 16 rounds | 9 | 28% | 0.471 / 0.412 | +0.0007 ± 0.0003 / +0.0007 ± 0.0004 |
| 6 and 9 synthetic sites at the demo's quorum of 4, 6 rounds | 2 | None | | None |
| 3 sites of one real episode, 100 steps, 30 rounds, 18 splits | 18 | 72% | 0.908 / 0.827 | +0.006 ± 0.030 / −0.047 ± 0.022 |

So the smallest synthetic pools lose 1% to 2% of their 1-step improvement, and up to 6% at 5 steps, at one to two standard errors. We accept that for closing a leak.
The README's pool has a quorum of 1, at which there is no cap.

| One site shuffles its actions | Version 3 | Version 4 |
|---|---|---|
| Of 4 sites | 0.479, 0.492, 0.471 | 0.480, 0.492, 0.475 |
| Of 3 sites | 0.513, 0.499, 0.481 | **0.574, 0.532, 0.569** |

These are 1-step ratios of three seeds, from 0.547. The second pool needs the harmful delta to mask the other two. It can leak, skip or learn badly, and it now does the last.

## The check of the result

Two rules were designed together: the narrow standard error once the best revision is 16 old, and no release of the best revision in a pool with withheld episodes.
On seeds 2 and 3, dropping the release cured the one bad run of [the first attempt](combining-attempts.md#small-pools): it ended at 0.56 in place of 1.18. On the tuning runs, a threshold of 8,
and the narrow error from revision 16 on whatever the best's age, scored about the same and reverted more often. We kept 16, and then ran seeds 4 to 7. These figures include the cap.

| Real logs, 90 rounds: the last 1-step ratio | Split 1 | Split 2 | Split 3 |
|---|---|---|---|
| Version 3 | 0.623, 0.527, 0.522, 0.652 | 0.799, 0.663, 0.612, 0.376 | 0.598, 0.616, 0.424, 0.522 |
| Version 4 | 0.540, 0.544, 0.529, 0.459 | 0.656, 0.396, 0.554, 0.371 | 0.352, 0.612, 0.430, 0.431 |

| Pools of three real episodes | Runs | Version 3 | Change in version 4 | Reverts | Skips |
|---|---|---|---|---|---|
| The runs above | 12 | 0.575 / 0.381 | **−0.088 ± 0.029 / −0.034 ± 0.013** | 31 to 74 | 0 to 9 |
| 18 other splits, 100 steps, 30 rounds, seed 5 | 18 | 0.908 / 0.827 | −0.026 ± 0.038 / −0.073 ± 0.031 | 11 to 15 | 0 to 5 |
| A fourth site trains on the public episodes in 5 of 45 rounds | 6 | 0.750 / 0.440 | −0.054 ± 0.050 / +0.015 ± 0.026 | 15 to 24 | 0 to 2 |
| The same without withheld episodes | 6 | 0.733 / 0.464 | +0.051 ± 0.053 / +0.021 ± 0.024 | 42 to 49 | 2 to 2 |

**It wins.** In the first row, eight runs are better by more than 0.01 at 1 step, and none is worse by that. The attacked pools do not differ beyond the noise.
Split 3 with seed 5 still ends at 0.61, without a revert.

The eight splits that [showed false reverts](small-pools.md) need 93 episodes, and we had six. Their runs of 10 rounds end before the rule can apply. The second row stands in for longer ones.

A pool without withheld episodes keeps the release, because a site that trains on the public ones [could otherwise pin the best revision](gates-version-3.md#the-best-revision).
It no longer excuses a regression with a ratio of 1 or more.
