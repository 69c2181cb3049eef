# A hundred rounds with turnover, a growth and a recipe change

## Question

Three bugs of 0.5.0 let the model get worse unnoticed: [after a growth](bugs/growth-releases-best-revision.md), [through fills](bugs/fills-undo-learning.md) and [in small pools](bugs/small-pool-regression.md).
Each was fixed and measured alone. Does a pool that meets all of these events stay more than `regression_limit` above its best revision for three rounds, without a revert or a notice?

## Method

`python -m benchmarks.learning.long_runs --seed SEED` runs `small` with the default recipe, gates and quorum, in format version 6. It uses the nodes' `RoundContext` in one process, without audits.
Sites have 128 to 2,048 episodes, hold a tenth out, vote, and miss 5% of the rounds. In every twelfth round, a tenth of them (at least one) stop, and as many join.
The hidden width grows from 128 to 192, and the recipe changes. Both calibrate the gates again, as the commands do.

The error is measured in 32 warehouses that neither the pool nor a site has. The *excess* is the larger of the two ratios' increases over their own lowest earlier values. That is stricter than a comparison with the pool's best revision.
Seeds 71 to 73 were run once, and nothing was tuned on them.

## Results

The genesis has 0.525 / 0.424.

| Sites | Seed | Growth in round | Recipe change | Last ratios | Largest excess, and its round | Reverts |
|---|---|---|---|---|---|---|
| 4 | 71 | 68 | 36: 200 steps | 0.330 / 0.335 | 0.049, 92 | 2 |
| 4 | 72 | 33 | 60: twice the step size | 0.352 / 0.366 | 0.034, 99 | 0, and one objection |
| 4 | 73 | 60 | 28: both | 0.325 / 0.315 | 0.044, 42 | 0 |
| 8 | 71 | 28 | 71: twice the step size | 0.308 / 0.329 | 0.019, 28 | 0 |
| 8 | 72 | 71 | 31: both | 0.297 / 0.305 | 0.015, 71 | 0 |
| 8 | 73 | 71 | 42: 200 steps | 0.301 / 0.323 | 0.006, 98 | 0 |
| 20 | 71 | 70 | 35: twice the step size | 0.297 / 0.326 | 0.024, 71 | 0 |
| 20 | 72 | 28 | 73: both | 0.275 / 0.286 | 0.016, 74 | 0 |
| 20 | 73 | 34 | 69: 200 steps | 0.266 / 0.298 | 0.023, 35 | 0 |

**No revision of the 900 rounds exceeded the limit of 0.05,** so the runs showed nothing to fix. Four rounds of the smallest pools were below the quorum, and none was skipped for a regression.

Pools of four come close. On seed 73 the excess was above 0.025 in ten rounds without a revert: the pool compares with one best revision, on other episodes, and subtracts two standard errors.
In five of the six larger pools, the largest excess came in the round of the growth or the recipe change, or in the next one. We did not examine why.

Not covered: revocations, since these sites only stop; real logs; and the nodes' storage of a growth, which `tests/administration/test_model_growth.py` has.

## What 0.5.0 had, on new seeds

| Figure | 0.5.0 | Now | Command |
|---|---|---|---|
| An old pool's share of the gain with fresh episodes, after its cameras turn | 96%; 95% to 102% on other seeds | 98.8%, 96.6%, 95.7% | `benchmarks.learning.ageing --age 64 --scenes rotation`, seeds 94 to 96 |
| Floor plans of 60 from the shares' variation | 2 | 2, and 0% to 2.0% of other warehouses | `benchmarks.privacy.revisions` and `known_shares`, seeds 91 to 93 |
| The same from the first layer; from the eight earlier methods | 0; 0 to 1 | 1; 2, and 0.3% to 3.0% of other warehouses | `first_layer`, and the first command |
| The improvement that an adapted coalition of 6 in 20 leaves | 81%, 93%, 95% | 94%, 86%, 96% | `experiments.weight_rules`, seeds 81 to 83 |

The third row's matches are about what chance gives: 0.3 and 1.4 are expected. The old pool had 64 rounds, and not the 984 of the figure of 96%. Seed 91 was also the shadow pool, and the attack was not adapted to version 6.
