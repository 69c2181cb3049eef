# Detection that depends on the amount forged

## Problem

Version 1 sampled two 4 × 4 blocks of each layer. A forger that chose 1% of the weights in whole columns passed 73% of
audits on `small` and 92% on `full`. Covariance strips had no draws in outlier steps, so replacing them in one step passed 96%.

## Scattered weights

One cell from each of 208 equal intervals of the weights gives a bound for every pattern: the probabilities that the cells
are forged sum to 208 times the forged share. With 16 shares, one gradient check finds a false entry with probability 0.88,
so one check for each cell is enough. A cell costs about 830 bytes of history and 1,500 of openings.

We kept one 4 × 4 block in each layer. A forger that steers the whole delta by 10% falsifies under 1% of the entries, and
against that only the number of checked entries counts. A block checks an entry for about 320 bytes.

| Step of each gradient check | Refusals of "+ 3% noise" on `small` |
|---|---|
| Independent | 84 of 100 |
| In distinct quantiles of the run | 273 and 286 of 300, from two starting points |

That forger lies mostly in the last steps, which 40 independent block checks often miss.

## Errors in the top bits

Tags are computed modulo 2³², so an error of 2³¹ passes a product check with probability 3/4, and adding 2³¹ reverses a
gradient. By calculation, 2% of the weights forged in that way would be refused only 65% of the time. Such entries are
hundreds of times larger than honest ones, so their cells get further checks, which cost an honest site nothing. With 12
further checks `full` refused 285 of 300, so we took 24.

## What we could not close: few false entries

A forger can let its chosen weights follow their true gradients, and falsify an entry only when it would otherwise miss
its target. Each sampled cell is then found with the probability that one entry is false.

| Attempt | Refusals of 2% of the weights at −4 times their delta, `small` |
|---|---|
| One check for each cell | 144 of 300 |
| 24 more checks, by the fourth power of a cell's displacement (36 kB) | 63 of 100. Removed: no room under 2.5 MB, and it gave 41 of 100 against 113 of 300 at −1 times. |
| A Reed-Solomon code along time, to check a whole history at one point | Not built. The forger would forge a few steps of the gradient columns instead, which is 0.2% of the columns. |

The last row is general. Whole weight columns follow from single gradient columns, so a sampled audit can bound the
number of false *values*, and not the number of changed weights. The bound takes the share of false entries as an argument.

## One step, and a wrong expectation

We expected that a one-step forgery must be large to move the delta by 10%. It need not be: sign momentum amplifies any
perturbation. The table gives the distance from the honest delta on `small`, and in parentheses the step's outlier ratio,
for a change of the latent's gradient. It predates the odd gradients of the leaky activation.

| Step | + 2⁻¹⁰ | × −1 | × 4 | × 16 | × 64 |
|---|---|---|---|---|---|
| 0 | 27% (2.9) | 34% (2.9) | 35% (8.5) | 40% (29) | 46% (50) |
| 50 | 22% (1.3) | 27% (1.3) | 27% (4.4) | 33% (17) | 38% (39) |
| 250 | 6% (1.1) | 10% (1.1) | 10% (3.7) | 14% (14) | 17% (32) |

So one least significant bit in one step moves the delta by more than 10%, and no audit that skips steps can refuse that
95% of the time. The distance grows past that floor only where the step is an outlier, and those steps get 10 draws. With a
threshold of 4, an honest first step was an outlier in 1 of 4 audits, at 240 kB each. With 5, none of 24 honest audits in
a simulated pool had the further draws.

## Silent forgers

A forger can run the verifier itself and withhold a failing answer. Version 1 excused two such audits in every 96 rounds,
for ever: about 200 free draws in 10,000 rounds.

| Rule | Free draws in 10,000 rounds | Why not |
|---|---|---|
| Never excuse | 0 | One broken connection suspends an honest site. |
| One in 96 rounds | 104 | |
| **One in an interval that doubles from 96 to 768 rounds** | 16 | |
| The interval doubles without limit | 7 | A site with one failure a month is suspended in the end, for ever longer. |

## The cost of the tables

A real audit of a forged `small` run took 0.35 core-seconds, so 300 challenges of 250 forgeries would take over 8
core-hours. The benchmark now evaluates the same seeds' checks in the clear, on one pass of the forged run, in about
13 s for each forgery on `small`. The real prover and verifier then repeat a sample of its refusals and passes, and any
refusal that they do not confirm stops the run.

## Against the tables of version 1

The counts were chosen to give the same expected rates, about 25 certain checks of each operation, so single rows differ by
sampling noise in both directions. These came out more than 5 lower. `full` now has 40 steps, and had 8.

| Row | Version 1 | Version 2 |
|---|---|---|
| Copied tensors in 2% of the steps, `small` | 154 | 131 |
| Elementwise output halved in 10% of the steps, `small` | 283 | 273 |
| Copied tensors in 10% of the steps, `small` | 294 | 288 |
| 13 cells of each strip, `full` | 21 | 13 |

One loss is systematic: on `full` a fitted mixture gets 20 certain checks instead of 21.5, and in 25% of the steps it was
refused 297 times, against 300 with 8 steps and 298 with 500.
