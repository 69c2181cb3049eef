# Four changes of the combining rules

[Format version 4](version4-combining.md) adopts the first, and a form of the last. "Current" means version 3. `experiments/combining_rules.py` runs them with the `small` preset, in one process and without audits.
Pairs of figures are held-out ratios at 1 and 5 steps. No parameter was tuned.

## The rate after a revert

Eight sites train for eight rounds from the genesis, which scores 0.54 to 0.55 / 0.45 to 0.46.

| Rule | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Current, at revision 2,000 | 0.539 / 0.448 | 0.535 / 0.442 | 0.538 / 0.447 |
| **The rate of the revert's target** | 0.428 / 0.381 | 0.441 / 0.402 | 0.450 / 0.400 |
| Current, with `full_rate_revisions = 2000` | 0.418 / 0.376 | 0.431 / 0.390 | 0.443 / 0.403 |

The second row is a new pool's trajectory, which is what the rule gives if it counts the base's age in place of the revision number. An administrator's revert would set that age
to the target's, and each revision would add 1. A pool without such a revert would keep every bit.

## The better of the whole and the halved update

Each round also validates half of its update, and publishes the one with the lower sum of both ratios. The attack is "oscillation, disguised effect" by 6 of 20 sites, for 16 rounds.

| Pool | Rule | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|
| 14 honest sites | Current | 0.379 / 0.343 | 0.376 / 0.351 | 0.389 / 0.355 |
| | Better of two | 0.383 / 0.347 | 0.379 / 0.350 | 0.395 / 0.359 |
| With the attack | Current | 0.420 / 0.375 | 0.425 / 0.389 | 0.431 / 0.391 |
| | Better of two | 0.425 / 0.362 | 0.426 / 0.365 | 0.436 / 0.366 |

Under attack it keeps 84% to 89% of the 5-step improvement in place of 62% to 72%. But it is worse at 1 step in all six pairs, and costs an honest pool 1.5% to 4% of its
improvement there. The attack was not tuned for it. **It loses.**

## Noise on the update

Gaussian noise of a multiple of the RMS. The attack reads 48 rounds of 20 sites, 5% of them absent, with the noise added to the mean deltas of one noise-free run (seed 1). Its
cells count floor plans above an AUC of 0.95 for the best blind attack. The learning is that of eight sites after 12 rounds, from 0.55 / 0.46.

| Noise | Members, of 20 | Other warehouses, of 300 | Learning, seed 1 | Seed 2 |
|---|---|---|---|---|
| 0 | 10 | 4 | 0.400 / 0.361 | 0.413 / 0.383 |
| 1 | 7 | 4 | 0.507 / 0.463 | 0.518 / 0.461 |
| 4 | 1 | 1 | 0.551 / 0.469 | 0.546 / 0.461 |
| 16 | 0 | 1 | 35 / 259 | 22 / 199 |

Noise that leaves most of the leak already costs three quarters of the learning, and noise that hides the plans stops it. **It loses.** The last row also shows
[results that are published after eight reverts](bugs/harm-within-the-gates.md).

## Small pools

The wide standard error stopped false reverts in a pool's first rounds, and overfitting comes later. So this rule treats the sample's rows as independent again once the best
revision is 16 revisions old. Synthetic pools have more windows than rows, so it changes nothing in them. These are the last 1-step ratios after 90 rounds on
[the real logs](../docs/learning.md#real-logs), for seeds 1 to 3. The first row is within 0.002 of the manual's.

| Rule | Split 1 | Split 2 | Split 3 | Mean | Mean of the last 20 rounds | Reverts |
|---|---|---|---|---|---|---|
| Current | 0.445, 0.592, 0.489 | 0.519, 0.798, 0.628 | 0.521, 0.500, 0.560 | 0.561 | 0.557 | 19 |
| Narrow once the best is old | 0.439, 0.584, 0.492 | 0.520, 0.498, 1.177 | 0.472, 0.384, 0.358 | 0.547 | 0.531 | 48 |

It removes the regression of split 3, where release 0.2.0 ended at 0.504, 0.407 and 0.401, and the last revision is better in six of nine pairs, and within 0.003 in two. One run of split 2 ends far worse. That
run reached eight reverts, after which the best revision loses its status, and we suspect that rule. **It is promising, but no clear win.** It was not run on the eight splits that showed the false reverts.

## Not tried

[Three further attempts](detection-attempts.md) concern single sites. Not tried: evidence across rounds against coalitions, a lower outer rate, decoy weights, noise only in the directions that show floor plans, and distillation for the conversion from version 1.
