# What a recipe can disclose

## Problem

A site enforced `min_local_steps`, but step sizes are rounded down for each layer. With `step_size` 12, layer 1 of `full` moved only in
step 0, so the site uploaded the signs of one batch's gradient. `site join` also lowered `min_local_steps` to whatever the pool had.

## Every field that a pool sets

`benchmarks/privacy/recipes.py`, before the warm-up of version 3. Cells are training / unused matches over 8 deltas. Each site has just
the transitions that the recipe uses once.

| Field | Case | Units | Autoencoder | Limit |
|---|---|---|---|---|
| `local_steps` | `full`: 1, 2, 4, 8 | 151, 78, 25, 15 / 0 | at most 1 / 2 | 100, unless the site is a trial |
| | 16, 32, 100 | 3, 3, 0 / 0 | 4 / 0, 11 / 3, 33 / 22 | |
| | Width 8,192: 16, 100 | 9, 0 / 0 | 9 / 1, 69 / 67 | |
| | 10,000 | not run: it repeats 32,000 transitions 20 times | | The required transitions grow with the steps. |
| `step_size` | `full`, 100 steps: 12 | 33 / 0 | 3 / 6 | Effective steps |
| | 24, 128, 1,024 | 0 / 0 | 3 / 7, 7 / 9, 19 / 16 | |
| | 8,192 and 32,768, 40 deltas | | 158 / 133 (±18), 211 / 133 (±25) | At first 16,384; see below |
| | 131,072 | 0 / 0 | 0 / 0 | |
| `activation` | `relu` on `full` | 2,484 / 56 | 24 / 25 | Declined |
| `loss_terms` | No decoder | 0 / 0 | | None |
| Depths | 0 everywhere | 0 / 0 | 0 / 0 | None |
| | 8, width 512 | 0 / 0 | 39 / 15 (±10) | At first none; see below |
| `warmup_steps` | | | | The site runs the format's own check of the configuration. |
| `delta_encoding` | The decoders read the exact delta. | | | None |

The `relu` row was the surprise. The upgrade to version 2 had removed that activation, but a pool's file could still select it.

## Depth, with a paired test

We took the deep model's excess, 2.4 standard errors in one of 25 comparisons, for chance. It is real. Most of the noise was which half of a site's
episodes happened to lie nearer to the candidates, so each site now trains on both halves in turn. *Excess* is the candidates' mean best correlation with
training frames less that with unused ones, in thousandths. It separates the models far better than the match counts, which depend on how many candidates are near the limit.

Autoencoder decoder, with the warm-up, one base revision, 24 or 32 deltas (16 for `full`). Widths are 512, and depths are encoder, predictor, decoder.
Each site has 32,000 transitions.

| Network | Steps | Matches (standard error) | Excess | A default site |
|---|---|---|---|---|
| `small` | 500; 100 | 166 / 158 (8); 62 / 61 (3) | 0.34 ± 0.07; 0.26 ± 0.11 | Submits |
| `full` | 500 | 336 / 318 (10) | 0.46 ± 0.10 | Submits |
| 2, 2, 1 | 500; 100 | 795 / 761 (17); 431 / 429 (21) | 0.58 ± 0.14; 0.56 ± 0.14 | Submits |
| The same, `step_size` 2,048 | 500 | 437 / 423 (10) | 0.41 ± 0.08 | Submits |
| The same, `step_size` 16,384 | 500; 100 | **683 / 613** (22); **506 / 473** (13) | 0.56 ± 0.14; 0.45 ± 0.14 | Declines |
| 1, 2, 0 | 500 | 18 / 17 (2) | 0.41 ± 0.07 | Submits |
| 3, 2, 1 with a decoder of width 256, the manual's example | 500; 100 | **903 / 842** (23); 448 / 458 (10) | 0.53 ± 0.13; 0.24 ± 0.14 | Submits |
| 2, 2, 2 | 500; 100 | 1,369 / 1,328 (36); 1,032 / 997 (28) | 0.30 ± 0.21; 0.29 ± 0.15 | Submits |
| 1, 2, 3 | 500 | **1,700 / 1,612** (39) | 0.46 ± 0.17 | Submits |
| 3, 2, 2 | 500 | **1,776 / 1,643** (52) | 0.60 ± 0.22 | Declines |
| 4, 2, 1 | 500 | **1,279 / 1,181** (24) | 0.78 ± 0.12 | Declines |
| 8, 2, 1 | 500 | **2,876 / 2,489** (80) | 1.60 ± 0.20 | Declines |
| 2, 2, 8 | 500 | **4,717 / 4,224** (64) | 2.91 ± 0.23 | Declines |
| 8, 2, 8 | 500; 100 | **2,455 / 2,007** (79); 349 / 245 (58) | 1.53 ± 0.11; 1.04 ± 0.13 | Declines |
| 2, 0, 1; 2, 8, 1 | 500 | 369 / 332 (24); 530 / 486 (22) | 0.45 ± 0.12; 0.66 ± 0.12 | Submits |
| Width 64 | 500 | 4 / 5 (2) | 0.51 ± 0.04 | Submits |
| A decoder of width 4,096 | 500 | 946 / 944 (21) | 0.59 ± 0.19 | Declines: one limit serves all hidden widths |
| 64 features; 1,024 | 500 | 0 / 0; 1,150 / 1,109 (32) | 0.10 ± 0.06; 0.58 ± 0.07 | Submits |
| With `motion` and `whitening` | 500 | 886 / 877 (25) | 0.21 ± 0.26 | Submits |

The depth of the encoder and of the decoder drives the excess. Width, the predictor and the loss do not. The limit is the range in which the excess stays at the presets' level,
which [is not zero](privacy-measurements.md#frames). Five layers are about as good as four, so the limit has some margin. Widths stop at the largest that we measured throughout.
Each row changes one thing; combinations of corners were not run. The units decoder found no match with depths 0, 0, 0 and 1, 2, 0, or with all loss terms.

The batch size and the loss weights are constants. Probe embeddings and the compact encoding are functions of the exact delta. An audit with 950 scattered cells, near the
site's cap, gave 4,766 / 4,686 (112) with the histories decoder.

A run of 100 steps on just 6,400 transitions has an excess of 1.0 to 1.2, and 4.0 to 6.4 with 8 layers. We nearly required 500 steps for that. But a site draws those 6,400 from at least
32,000, and against all of its frames the short run discloses no more than the default one. Requiring more transitions for deep networks would work the same way, but would
leave each trained frame as exposed, so the site declines them instead. A trial has accepted that frames can be approximated, and skips this limit.

## Counting steps

Counting the steps that move a layer would pass a schedule with one large step and many tiny ones. The effective count
`(sum of sizes)^2 / sum of squared sizes` does not. It is 0.75 n for a linear decay, and 0.5 n where rounding leaves sizes of 1 for half of
the steps. The limit is 0.6 n. A minimum `step_size` was the alternative, but it depends on the widths and on the schedule.

A genesis or a stem that is built to single out examples is beyond these limits.
