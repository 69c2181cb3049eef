# Why an honest pool stalled

## Problem

Three sites with one real episode each published 23 of 90 rounds. A result was compared with the best revision, but every round started from the
head. Once the head was nearly 0.05 worse than the best, any update crossed the limit, and nothing ever changed the head again.

## Changes

The figures are held-out 1-step feature ratios on the three splits of `benchmarks/model/real_logs.py`, one seed.

**1. Revert before the limit, and lower the rate.** A result that is worse than the best by half the limit is still published. The next round
starts from the best revision at half the outer rate, down to an eighth, and a new best doubles the rate again. This alone published all 30
rounds on each split. Waiting for a skip would cost a round each time. Lowering the rate alone would let the head creep up to the limit.

**2. Stop overfitting the genesis.** Pre-training took 2,000 steps on a quarter of the public data, here 250 epochs. The latent ratio had hidden how
bad the result was.

| Genesis | Its ratio | The pool after 20 to 30 rounds |
|---|---|---|
| A quarter of the data, 2,000 steps | 5.07, 1.84, 0.66 | 0.60, 0.85, 0.40 |
| A quarter, 200 steps | 1.31, 1.02, 0.62 | 0.46, 0.53, 0.50 |
| A quarter, 60 steps | 0.97, 0.92, 0.73 | 0.51, 0.64, 0.48 |
| Three quarters, 100 steps | 0.76, 0.70, 0.51 | 0.49, 0.55, 0.47 |
| Three quarters, 500 steps | 0.80, 0.72, 0.35 | 0.73, 0.45, 0.46 |

The genesis now trains for at most 24 epochs on a quarter, about 190 steps here. We first chose 190 steps on three quarters, expecting more data to
help. On the running cluster that pool kept reverting to its genesis: the third quarter is the first half of the validation episode, so no honest
revision could match it there.

**3. Subtract the sampling error.** The feature ratio's divisor does not depend on the weights, so two revisions' errors can be paired row by row.
Only the increase beyond two standard errors counts. This matters for `full`, whose result is checked on 96 rollouts. Its gain was not measured
in a pool; a test covers it.

**4. A new best may regress at neither horizon.** In the second split, gains at 1 step on the validation set hid a steady loss at 5 steps. The rule
improved one seed's last revision from 0.94 to 0.56. The other two seeds still end at 1.33 and 0.92, from bests of 0.49 and 0.66.

**5. Fix the alignment.** See [the frame prior](frame-prior.md).

## What did not help

Three times the outer weight decay gave 0.53, 0.63 and 0.50 against 0.49, 0.55 and 0.47, and 3/8 of it gave 0.49, 0.54 and 0.49.

## What remains

The validation set is half an episode, so the best revision by it need not be the best on another episode. A site whose episode was recorded right
beside the held-out one can also beat the pool on it. We did not find out how much of the second split's drift comes from the weights, which
also follow the validation set. Sites that report a revision's error on logs that they did not train on would give the pool the missing signal.
