# Frames in a delta

## Problem

A ReLU unit that fires for one example has a gradient that is a multiple of that example's inputs. Sign momentum then
moves each weight for as many steps as its momentum takes to decay, which records the input's logarithm. One honest
version 1 `full` delta at revision 12 gave 15 to 22 frames at a pixel correlation of 0.95. The earlier reconstruction
benchmark missed this, because it attacked only the audit's sums on `small`.

[The privacy page](../docs/privacy.md) has the current table and its method.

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
single-episode sites that must work. It is documented and not fixed.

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
