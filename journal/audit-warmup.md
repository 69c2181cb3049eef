# A warm-up before the weights move

## Problem

After one step, each weight has moved by the sign of one batch's gradient. On `full`, one example dominates the gradient of a few units, and their strips then show its frame. An audit
opens strips of every step, so by estimate that reached a node once in 19 days for each site.

## Options

| Option | Why not |
|---|---|
| Open no strips of the first steps | Their matmuls would be unchecked |
| Mask those strips | A masked strip has no range check, so one cell could set any output |
| Keep the starting weights in the forward pass while the master weights move | Not built. Many steps without feedback would overshoot. |
| Public batches in the first steps | The reader knows their part, and sees the first private batch as before |
| **A step size of 0 in the first steps** | |

The optimizer, the range limits and the rounding grid all follow from the table of step sizes, so no check changes. The first strip that differs from the start is then the sign of a momentum, which two
strips of adjacent steps disclose anywhere in the run.

## How long

The decoder of [frame recovery](frame-recovery.md) read every strip of three layers of 12 `full` sites, 159,744 candidates for each cell. A cell has the matches with training frames. No unused frame matched.

| Warm-up steps | After 1 move | 2 | 4 | 8 |
|---|---|---|---|---|
| 0 | 14 | 7 | 1 | 0 |
| 4 | 1 | 0 | 0 | 1 |
| 8 | 0 | 0 | 0 | 0 |
| 16 | 0 | 0 | 0 | 0 |

We took 16, and at most an eighth of a run. `python -m benchmarks.audit --sections early-strips` repeats the first and the last row.

## The overshoot

Full steps along so steady a momentum overshot: the gradients of steps 18 to 21 were 5 to 7 times the mean, so every honest site had 20 outlier draws and sent 0.5 MB more. A rise over 8 steps removed
the peak, and longer ones changed little. The step size still starts its decay from the full value, so a run of 500 steps reaches 4.8% less far. [Small pools](small-pools.md) has the effect on learning.
