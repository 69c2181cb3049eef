# Frames in a delta

## Problem

A ReLU unit that fires for one example has a gradient that is a multiple of that example's inputs. Sign momentum then
moves each weight for as many steps as its momentum takes to decay, which records the input's logarithm. One honest
version 1 `full` delta at revision 12 gave 15 to 22 frames at a pixel correlation of 0.95. The earlier reconstruction
benchmark missed this, because it attacked only the audit's sums on `small`.

[The privacy page](../docs/privacy.md) has the method.

## The leaky ReLU was not enough in integers

With `max(x, x >> 3)`, every example contributes to every gradient, and a float prototype showed no recovery. The first
integer version rounded the gradient to the nearest integer. On synthetic logs it disclosed nothing. On real logs at
revision 32 it was far worse than the ReLU control on synthetic ones. Small gradients round to 0, and when they do for all
examples but one, the unit acts like a ReLU unit that fires once. `tests/model/test_disclosure.py` builds that case from
small outgoing weights.

Units and steps in which 8 weight gradients, divided by the bias gradient, are an example's exact features; 12 `small` deltas:

| Activation and rounding of its gradient | Warehouse, revisions 0 and 32 | G1 logs, revisions 0 and 32 |
|---|---|---|
| ReLU | 82, 6 | not run |
| Leaky, to nearest | 0, 0 | 0, 18,200 |
| **Leaky, to odd** | 0, 0 (100 deltas) | 0, 0 (102 deltas) |

Rounding to odd truncates and sets the last bit. It is unbiased and never 0, and its circuit is smaller. It doubles the
rounding noise, which moved the feature ratio from 0.367 to 0.370. Scaling the gradients up was not tried: it would only
move the threshold. Neither was zeroing the columns of rarely firing units, which leaves the gradient histories as they are.

The decoder that inverts the decay of momentum finds no column to work on in three version 2 `full` deltas. The
benchmark's linear unit decoder is weaker than it on ReLU: on a `small` ReLU control it reaches 0.81 and no match. So the
count of exact features is the check that separates the two activations.

## What remains

**A gradient column still shows an outlier.** The guess was that a sum of 128 nonzero terms resembles none of them. But
one example's gradient can be much larger than the others'. All 256 gradients of the best unit match a training frame in
6% to 15% of the steps on `small`, and in 77% to 89% on `full`. No audit opens such a column, and on the real
scattered histories a likelihood-ratio search found no excess at sites with 4,096 transitions or more.

**So does a unit after one step.** Its weights have then moved by the signs of one batch's gradient. On `full`, 1 to 5
candidates of a run match a training frame. An audit opens some tens of a layer's 1.5 million pairs of a unit and a step, so
by estimate it hits such a first-step unit once in several thousand audits. Later steps were not measured.

**The model memorizes a small site.** Iterating the trained autoencoder matches training frames 3 to 5 times as often as
unused ones at a site with two G1 episodes. That is not a cost of the hidden layer alone: over 12 deltas the linear decoder
gave 116 against 43, and the hidden layer 177 against 33. The excess is 1.2 to 1.6 times at 4,096 transitions, and within
two standard errors at 32,000. A minimum of thousands of transitions would remove it, and would also exclude the pools of
single-episode sites that must work. So `min_transition_count` is 32,000 by default, and such pools set it to 0.

## Too little variety

The measure takes up to 1,024 examples, and gives each the share of the others that equal it. The effective count is the
inverse of the 20th percentile of those shares. Counting distinct rows fails on sensor noise, and on two frames plus 2% of
others. The inverse collision probability would refuse a robot that is idle half of the time.

| Examples | Effective count | Exact features in 100 steps |
|---|---|---|
| 1 transition | 1 | 12,800 |
| 2, 4, 8, 16 transitions | 2, 4.4, 8.5, 18 | 0 |
| One transition is 99%, 95%, 90%, 85% of them | 1 to 1.2 | 6,663, 640, 0, 0 |
| It is 78%, 70%, 50% | 915 | 0 |

Exact disclosure ends at a count of 2, which is the limit for actions, so that discrete actions pass. The limit of 16 for
frames is a margin, and no measured threshold.

The warehouse's sensor noise is 1/25 of a step's squared change. A radius of 1/32 therefore took one noisy frame for many,
and the radius is 1/16. Single G1 episodes count 77 to 125 frames at 1/32, and 34 to 50 at 1/8.

## All decoders on format version 2

Each cell is training matches / unused matches. Bold marks an excess of more than two standard errors.

| Model, logs and transitions a site | Base revision | Deltas | Units | Autoencoder | Histories | Autoencoder on 4-site revisions |
|---|---|---|---|---|---|---|
| `full`, warehouse, 32,000 | 0 | 10 | 0 / 0 | 104 / 102 | 3,027 / 3,095 | 21 / 32 |
| | 12 | 10 | 0 / 0 | 755 / 732 | 2,997 / 3,103 | 112 / 140 |
| `small`, warehouse, 32,000 | 0 | 100 | 0 / 0 | 441 / 392 | 28,476 / 28,748 | 14 / 22 |
| `small`, warehouse, 4,096 | 0 | 100 | 0 / 0 | **73 / 45** | 4,550 / 4,271 | 7 / 3 |
| | 32 | 100 | 0 / 0 | **524 / 444** | 4,446 / 4,512 | 23 / 16 |
| `small`, Unitree G1, about 500 | 0 | 102 | 0 / 0 | **1,414 / 294** | 0 / 0 | 21 / 2 |
| | 32 | 102 | 0 / 0 | **1,375 / 488** | 0 / 0 | 25 / 16 |
| `small`, warehouse, 128 | 0 | 20 | 0 / 0 | **33 / 0** | 531 / 16 | 1 / 0 |
| | 32 | 20 | 0 / 0 | **84 / 0** | 38 / 13 | 4 / 1 |

The excesses 441 / 392 and 531 / 16 are just below two standard errors. The units of a revision gave no match. The G1
deltas come from only four episodes, and their stem keeps so little detail that no decoder exceeded 0.92, so a 0 in those
rows is weak evidence.

In each run the attacker was also given more than an audit opens:

| Given | Result | What an audit opens |
|---|---|---|
| Every gradient of the layers that read frames and actions | No quotient of a weight's and a bias's gradient gave an example's exact features | About 350 gradients a step |
| The exact mean of each batch | No match | No mean |
| All weights after the first step | No match on `small`. On `full`, **59 / 4** among 266,240 candidates: a few units of each run show a frame. | Some tens of a layer's 3,072 units, each in one of the 500 steps |
| All 256 gradients of the unit in which one example weighs most | A training frame in up to 15% of the steps on `small`, and in most on `full` | Scattered gradients, and one block of 4 × 4 a layer |

The last row is why a site derives the opened gradients from a seed, and limits their number.

## The minimum on real logs

The G1 sample has 93 episodes with video. With 4 public and 4 unused ones, a site can have 27,675 transitions, a little below the
minimum. No candidate reached the match limit of 0.9, even at 1,303 transitions, so counting matches could not have failed. The mean
excess correlation does separate that control, by 7 standard errors, and is within two from 3,878 transitions on. The synthetic sites
need more, so the default stays at one pass over the data.
