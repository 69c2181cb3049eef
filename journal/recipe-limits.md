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
| | 8,192 and 32,768, 40 deltas | | 158 / 133 (±18), 211 / 133 (±25) | 16,384, which lies between them and was not measured |
| | 131,072 | 0 / 0 | 0 / 0 | |
| `activation` | `relu` on `full` | 2,484 / 56 | 24 / 25 | Declined |
| `loss_terms` | No decoder | 0 / 0 | | None |
| Depths | 0 everywhere | 0 / 0 | 0 / 0 | None |
| | 8, width 512 | 0 / 0 | 39 / 15 (±10) | None |
| `warmup_steps` | | | | The site runs the format's own check of the configuration. |
| `delta_encoding` | The decoders read the exact delta. | | | None |

The `relu` row was the surprise. The upgrade to version 2 had removed that activation, but a pool's file could still select it.

The deep model's excess is 2.4 standard errors, in one of about 25 comparisons, and was not repeated. Most runs of 100 steps lean the same
way, and 500 steps do not (894 / 922 in 40 deltas). A default of 500 for `min_local_steps` would exclude the pools of 100 steps that the
manual shows, so it stays an open question.

## Counting steps

Counting the steps that move a layer would pass a schedule with one large step and many tiny ones. The effective count
`(sum of sizes)^2 / sum of squared sizes` does not. It is 0.75 n for a linear decay, and 0.5 n where rounding leaves sizes of 1 for half of
the steps. The limit is 0.6 n. A minimum `step_size` was the alternative, but it depends on the widths and on the schedule.

A genesis or a stem that is built to single out examples is beyond these limits.
