# The decoder loss, and the network as data

## Problem

Version 1 scored a model by its latent prediction error, divided by the error of copying the latent. Its motion term
inflates that divisor. Over 32 rounds the score improved while closed-loop planning fell from 85.5% to 72.2%. A measure
that the weights cannot move needs a target outside the model, so version 2 decodes latents to the stem's features.

The six layers were also written out in seven modules, so trying another loss meant changing all of them.

## One description

`Architecture` gives depths, widths, the activation and the loss terms. `layout.list_layers` derives the layers and how
each one changes under a rotation, and `step_table` derives the tensors and operations. Version 1 is the description
that applies when the field is absent. Its test vector and its stored rounds give the same bits.

A free-form graph in the configuration was the alternative. It would need automatic differentiation in fixed point, and
a proof for each graph that the loss is invariant under rotation. Three parts with five named terms cover every variant
below except the unroll.

The decoder has a bias row, unlike the first prototype's. The bias cancels in the predicted change, and with it every
matrix has one shape, so the audit, the payload and the kernels need no second case. The decoder runs on 128 rows, the
current latents and the predicted ones, and not on their difference. Depth 0 then is the linear decoder, and a deeper one
needs no other operation. Its output must be a multiple of 64 wide, which broke the upgrade of a stored pool with 16
features. The upgrade now pads the stem with zero features; partial panels would have touched every kernel.

## Options

`python -m experiments.architectures`: 10 warehouses of 4,096 transitions, 32 rounds, a plain average, and no gates.
Feature ratios are 1 and 5 steps ahead, over all held-out windows. Planning has 338 tasks, so a rate has a standard error
of about 2.3 points in the open loop and 1.2 in the closed loop.

Integer trainer, three seeds of the initial weights:

| Decoder | Weights | Feature ratio | Closed loop | Open loop |
|---|---|---|---|---|
| Linear | 109,440 | 0.448 to 0.450 / 0.379 to 0.383 | 94.4% to 95.0% | 71.9% to 74.3% |
| **One hidden layer of 128** | 134,144 | 0.365 to 0.370 / 0.326 to 0.329 | 95.0% to 95.6% | 78.1% to 79.9% |
| One hidden layer of 256 | 175,232 | 0.316 / 0.298 to 0.303 | 95.3% | 79.0% to 80.2% |

One seed each, before the gradient was rounded to odd ([frame recovery](frame-recovery.md)):

| Variant | Feature ratio | Closed loop | Open loop |
|---|---|---|---|
| Linear decoder | 0.447 / 0.381 | 94.7% | 77.8% |
| The same in float32 | 0.449 / 0.382 | 94.1% | 78.4% |
| In float32, with a 2-step unroll | 0.446 / 0.363 | 95.6% | 76.9% |
| Hidden layer of 128 | 0.367 / 0.328 | 95.9% | 74.0% |
| The same in float32 | 0.368 / 0.325 | 95.0% | 76.9% |
| In float32, with a 2-step unroll | 0.365 / 0.313 | 96.2% | 77.5% |
| Hidden layer of 64 | 0.443 / 0.377 | 94.4% | 72.8% |
| Two hidden layers of 128 | 0.328 / 0.300 | 96.2% | 83.1% |
| Encoder depth 1 | 0.377 / 0.338 | 95.3% | 71.3% |
| Predictor depth 1 | 0.419 / 0.354 | 92.9% | 73.7% |
| ReLU instead of the leaky ReLU | 0.361 / 0.328 | 94.7% | 77.5% |

On this one seed the linear decoder seemed to plan better than the hidden layer. Three seeds reversed that, so single
open-loop rates decide nothing. Integers cost at most 0.003 against float32, and the leaky ReLU 0.006.

| Added to the linear decoder | 1-step gain | 5-step gain | Training, `small` | Audit | Evaluation |
|---|---|---|---|---|---|
| Hidden layer of 128 | 0.08 | 0.05 | 0.93 to 1.27 s for 2,000 steps | One more layer: about 0.3 MB | 0.8% of `full`'s weights, at width 512 |
| 2-step unroll | 0.003 | 0.012 to 0.019 | By count, 1.5 times the encoder's and decoder's products and twice the predictor's | Not built. The predictor's three layers would appear twice, and columns would have 192 rows. | None |

## Decision

One hidden layer. The unroll gains a third as much at 5 steps and nothing at 1. It also needs triples of frames from every
log reader, and a layer whose gradient comes from two matmuls. It stays in `experiments/unrolled_loss.py`.

A width of 256 or a second hidden layer predicts better still. The second layer would take a `small` upload past 2.5 MB.
The width adds 31% to the weights of the preset that every simulation and test trains, and planned no better. A pool can
choose either in its configuration. `full` has a decoder of width 512, which was not tuned.

Without whitening, the latent's standard deviation is 0.35 at the genesis and 0.23 at revision 32, or 235 steps of Q10.

## Planning in release 0.2.0

`python examples/plan_in_warehouse.py`:

| Success on 338 tasks | Open loop | Closed loop |
|---|---|---|
| Random actions | 3.6% | 4.1% |
| Revision 0 (genesis) | 65.7% | 91.4% |
| Revision 4 | 69.5% | 92.9% |
| Revision 16 | 79.6% | 95.9% |
| Revision 32 | 77.8% | 95.3% |

This is one run. A rate has a standard error of about 2 points.
