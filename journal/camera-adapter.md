# A camera adapter at each site

## Problem

On real logs, a site with a mirrored camera got a ratio above 2 from the shared model, and its deltas 0.4 of a weight. The [action rotation](site-adaptation.md) does nothing for joint commands.
A prototype in PyTorch had shown that an affine warp and a color matrix repair that, with 300 steps of Adam.

## Design

**The adapter is a stem.** The projection keeps only what the public frames show, so no map of the features can undo a mirror. The warp is linear in the pixels, so it folds into `frame_projection` and `frame_bias`.
The caches, training, scores and exports then need no further step. The price is one more decoding of the logs after each change. The stored offset and rotation are bound to the adapter that they were fitted with.

**No gradients.** The site has only the integer network. With 15 parameters, Gauss-Newton on finite differences needs about 20 evaluations an iteration, after 48 for the flips and channel orders. A fit takes 1 to 3 CPU-seconds for `small`, and 10 for `full`.

## What the fit minimizes

Two pools of four sites, with 11 episodes of a Unitree G1 each, after 40 rounds. A fifth site has 2 episodes. Each cell is the mean 1-step ratio of 6 such sites on 12 other episodes.
Here the moved view also has another backdrop and lighting. Without an adapter, the four views score 0.46, 2.18, 1.38 and 1.03.

| Error | Fitted to | The pool's view | Mirrored | Moved | Half contrast |
|---|---|---|---|---|---|
| The site's pixel changes, as in the prototype | One episode | 0.44 | 0.44 | 0.60 | 0.46 |
| The same, for the best multiple of the prediction | One episode | 0.44 | 0.44 | 0.58 | 0.46 |
| The same | Both | 0.45 | 0.45 | 0.59 | 0.47 |
| The adapted features' changes | Both | 0.44 | 0.45 | 0.57 | 0.45 |
| Their sum | Both | 0.44 | 0.44 | 0.56 | 0.46 |
| **The sum, on 512 transitions in place of 256, with a sixth of the prior** | Both | 0.44 | 0.44 | 0.56 | 0.45 |

The features' error alone looks as good, but it gains by discarding what is hard: in the moved view, the model then explained 0.36 of the site's pixel changes, against 0.46 with the sum. So a new adapter must lower both errors.
Three starts in place of the best one changed nothing. From the genesis, whose own ratio is about 1, no adapter got below 0.96, so the checks repeat at revisions 1, 2, 4 and 8.

## When a site adopts one

We expected the rotation's margin of 0.05 to do. But one episode in the pool's own view went from 0.66 to 0.52, with no gain on the test episodes. The factor by which an adapter changes the judged ratio:

| Judged on | The pool's view, 16 sites | Moved, 12 sites | Threshold |
|---|---|---|---|
| One episode, fitted to the other | 0.78 to 1.64 | 0.40 to 0.78 | 0.7 missed 4 of 24 fits |
| **Both, by cross-validation** | At least 0.82 | At most 0.72 | 0.75 |

**A flip can imitate wrong actions.** In a test whose actions had the wrong sign, the first version turned the image by 180°. That helped enough to be adopted, kept the right rotation from being fitted, and gave 1.9 once the operator had corrected the sign.
So the rotation is tried first, and a change of the action options discards the adapter.

## Results

`python -m benchmarks.site_models camera`, seeds 3 and 5, with three sites for each seed. One case of seed 3 prompted the cross-validation; seed 5 guided nothing. One site of each seed then joins for 6 rounds.

| View | Adopted | Ratio without | With, seed 3 | With, seed 5 | Gate weight without, by seed | With |
|---|---|---|---|---|---|---|
| The pool's | 0 of 6 | 0.22, 0.40 | | | 0.90, 1.00 | |
| Mirrored, with other channels | 6 of 6 | 2.18, 2.10 | 0.21 to 0.23 | 0.38 to 0.42 | 0.37, 0.40 | 0.92, 1.00 |
| Moved by 15° and 6% | 6 of 6 | 0.96, 1.08 | 0.30 to 0.34 | 0.48, 0.54, 0.49 | 0.60, 0.69 | 0.89, 1.00 |
| Moved and relit | 6 of 6 | 1.07, 1.21 | 0.30 to 0.33 | 0.50, 0.53, 0.49 | 0.58, 0.67 | 0.88, 1.00 |
| Half contrast | 5 of 6 | 0.73, 1.05 | 0.21 to 0.22 | 0.40, 0.45 | 0.75, 1.00 | 0.95, 1.00 |

So a mirror and a low contrast cost nothing any more. A moved camera stays about 0.1 above the pool's view, which misses the target of 0.5 in some cases. We suspect the part of the image that it no longer sees.
Real daemons, after 20 rounds of three sites that scored 0.47: the mirrored site went from 2.03 to 0.38, and the moved one from 0.92 to 0.52, and to 0.49 two rounds later. Their first delta was 16 s later, with five sites on two cores.

## The border of a moved view

The first version repeated the border where the warp leaves the frame. We suspected the lost pixels, but a linear map that was fitted to the true features reached the pool's own ratio, so the information was there.
Each cell is the mean of 6 sites on the tuning seeds 1, 3 and 5. The second number scores the predicted change against the features of the unmoved frames, which no adapter can influence.

| Adapter | Seed 1 | Seed 3 | Seed 5 |
|---|---|---|---|
| The pool's own view | 0.45 | 0.22 | 0.39 |
| A repeated border | 0.58 / 0.77 | 0.32 / 0.31 | 0.49 / 0.57 |
| Its fit, then least squares for the features of the seen pixels, with the public frames' covariance as the prior | 0.50 / 0.78 | 0.32 / 0.35 | 0.47 / 0.61 |
| Its fit, applied to frames of 48 x 64 | 0.56 / 0.82 | 0.31 / 0.30 | 0.49 / 0.60 |
| Its fit, with the weight 0 outside the frame | 0.52 / 0.67 | 0.28 / 0.29 | 0.44 / 0.52 |
| **Fitted with that weight** | 0.50 / 0.66 | 0.28 / 0.29 | 0.44 / 0.55 |
| That, with 20 times the prior, which would resist a needed contrast | 0.50 / 0.64 | 0.28 / 0.28 | 0.44 / 0.53 |
| That, with bicubic taps | 0.51 / 0.71 | | 0.45 / 0.57 |

The least squares lowered the ratio only by smoothing its target. Four further pools, with four sites each, guided nothing:

| Seed | The pool's view | Moved, before | Moved, now | Moved by -10° and 3 pixels on both axes | Mirrored |
|---|---|---|---|---|---|
| 11 | 0.40 | 0.52, 0.58, 0.46, 0.47 | 0.47, 0.51, 0.43, 0.43 | 0.46, 0.53, 0.44, 0.43 | 0.38 to 0.46 |
| 12 | 0.48 | 0.58, 0.56, none, 0.59 | 0.57, 0.53, none, 0.59 | 0.52, 0.53, none, 0.58 | 0.46 to 0.47 |
| 13 | 0.38 | 0.52, 0.47, 0.48, 0.57 | 0.44, 0.40, 0.43, 0.50 | 0.49, 0.39, 0.41, none | 0.36 to 0.45 |
| 14 | 0.34 | 0.42, 0.46, 0.41, none | 0.38, 0.43, 0.37, none | 0.36, 0.41, 0.35, none | 0.32 to 0.34, and one none |

So 10 of 16 moved sites are at or below 0.5, where 7 were. No site with the pool's view adopted an adapter. "None" stays near 1: in the two cases that we examined, no adapter brought one of the two episodes below 1.
The benchmark's seed 21 gave 0.47 for the pool's view, 0.45 to 0.46 mirrored and 0.53 to 0.56 moved, with gate weights of 1.00. **The target is still missed** wherever the pool's own view is near it.

## What remains

- Every view is a transform of one camera's recordings. A real remounting adds parallax.
- A pool with a pretrained encoder gets no adapter, since each evaluation would run that encoder.
- Several cameras are fitted in turn. Only the folding was tested with two.
