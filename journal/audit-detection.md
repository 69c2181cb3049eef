# Every forgery's refusal rate in release 0.3.0

[The threat model](../docs/threat-model.md) has the bounds, the lowest rate of each kind of forgery and the commands. This entry keeps all variants.

## Measured again for 0.6.0

`python -m benchmarks.audit --real-audits 2` repeated all 195 forgeries on `small` and 78 on `full`. Every cell of the detection tables below is unchanged, except three of `full`:
`tensor x 16` is 299, the fitted mixture 39, and stale weights 299. The checks' seeds and the inputs are fixed, so this shows that the audit has not changed, and is no independent sample.
The search below gave the same rates, and 0 of 10,000 honest audits on `small` were refused. With 500 steps on `full`, 291 audits refused 2% of chosen weights, 299 noise in one step, 54 the fitted mixture and 73 forged operand units.
The costs, `large` and the table of harm were not measured again.

## The search for the worst pattern

The search tries rows, columns, rectangles, units, layers and random weights from every layer, and rectangles of steps and units in every
group of tensors. Each rate is the lowest over up to 144 patterns, on 3,000 real check plans (1,000 for the last row), so sampling noise can put it
slightly below the bound.

| Forged | Bound | Worst on `small` | Worst on `full-500` |
|---|---|---|---|
| 2% of the weights | 97.42% | 98.40% | 97.57% |
| 5% of the weights | 99.99% | 100.00% | 99.97% |
| 2% of one tensor's columns | 39.87% | 38.70% | 38.03% |
| 10% of one tensor's columns | 92.52% | 92.17% | 92.03% |
| one tensor in the only spike | 99.82% | 99.80% | 99.90% |

## Detection

Each number is the refusals in 300 challenges of one forged run, for the family's variant that was refused least often. The forger makes
everything but the forged relation consistent. `small` has 500 steps. `full` has 40 and runs only some variants, and an empty cell was not run. The standard
error is 9 at 150 refusals, and 1 at 299. Each challenge's checks are evaluated in the clear, and the real prover and verifier repeat a
sample of the refusals and passes.

### Chosen weights

The target is −4 times the honest delta, unless the row says −1. "Every gradient chosen" is the worst of six patterns, and the other rows
forge whole columns.

| Forgery | `small` | `full` |
|---|---|---|
| 2% of weights, every gradient chosen | 289 | 293 |
| 2% of weights, 2^31 added to every gradient | 296 | 296 |
| 2% of weights, x -4 with few false gradients | 153 | 169 |
| 2% of weights, x -1 with few false gradients | 131 | 147 |
| 5% of weights, every gradient chosen | 300 |  |
| 5% of weights, x -4 with few false gradients | 235 | 261 |
| 5% of weights, x -1 with few false gradients | 217 | 218 |

With few false gradients, each chosen weight follows its true ones, and the forger falsifies one only when it would otherwise miss its target.

### One step

A computed tensor is forged in the step at a tenth of the run, and the noise in the first steps.

| Forgery | `small` | `full` |
|---|---|---|
| latent gradient replaced by noise | 298 | 299 |
| tensor x 16 | 299 | 300 |
| tensor x 4 | 298 | 283 |
| tensor x -1 | 19 | 163 |
| tensor + 2^-10 | 13 | 176 |

The optimizer amplifies any difference. On `small`, adding 2⁻¹⁰ to the latent's gradient moves the delta by 23% of its norm, negating it by 29%,
and multiplying it by 8 by 32%. So the audit refuses the one-step forgeries that make the step an outlier, and not all that move the delta.

### Forgers that influence the draws

These add *decoy steps*: valid batches with large gradients.

| Forgery | Decoy steps | `small` |
|---|---|---|
| tensor x 16 | the last tenth | 296 |
| tensor x 16 | every eighth of the second half | 172 |
| tensor x 16 | the next 16 steps | 20 |
| latent gradient replaced by noise | the last tenth | 298 |
| latent gradient replaced by noise | every eighth of the second half | 151 |
| 2% of weights x -1 in 7 steps | the last step | 19 |
| 5% of weights x -1 in 7 steps | the last step | 54 |

The lowest rates are those of a forgery that is no spike, because valid steps that follow it are as large, and of false gradients in 7 of 500 steps.
The bounds for those rows are 15, 8 and 19 of 300. The next forgers use the bounds' limits:

| Forgery | Method | `small` | `full` | Change of the delta |
|---|---|---|---|---|
| 2% of weights x -1 | One decoy step, and the fewest false gradients | 11 |  | 78% |
| 2% of weights, 2^31 added to every gradient | 10 decoy steps take the checks of very large entries | 237 |  | 53% |
| tensor x 16 in one step | False histories hide the spike | 139 |  | 33% |
| tensor x 8 in one step | The same | 115 |  | 30% |
| 29 added to one input of a matmul, in every step | One false hidden unit | 72 | 3 | 88%, 110% |
| The same | One false mixture entry | 162 | 4 | 88%, 110% |

**So a forger can change the delta by more than its norm on `full`, and be refused in 1% of the audits.** The first row's best variant was
refused in 22 of 1,000.

### One operation forged in a share of the steps

| Forgery | `small`, 25% | `full`, 25% | `small`, 10% | `small`, 2% |
|---|---|---|---|---|
| matmul output halved, mixture fitted | 299 | 37 | 299 | 300 |
| matmul output halved, operand units forged | 300 | 51 | 300 | 298 |
| matmul or elementwise output halved, high accumulator bit flipped, or input out of range | 299 | 300 | 300 | 300 |
| activation mask omitted | 300 |  | 295 | 236 |
| loss term omitted | 300 | 300 | 284 | 133 |
| random weight gradient | 300 | 300 | 300 | 197 |
| copied steps | 300 | 298 | 286 | 147 |
| stale weights | 300 | 300 | 284 | 134 |

The 10% and 2% columns show one variant of each family. **On `full`, the output of a matmul with 3,072 inputs and 64 outputs can be set at will, and is
refused in about 1 of 8 audits.** It takes 64 false entries of the mixture, or 64 forged hidden units, which no input check would see.

![Refusals against the share of forged steps](../docs/images/audit-detection.png)

### Other forgeries

| Forgery | `small` | `full` |
|---|---|---|
| Whole delta: replaced, steered by false gradients, a jump in one step, or wrong starting weights | 300 | 300 |
| One example row in 2% or 25% of the steps, or all rows in one step | 299 | 300 |
| 2% of the units of one hidden layer, in every step | 133 | 131 |
| Delta + 3% noise | 292 | 300 |
| Delta × 0.9, or + 10% noise, aiming only at the rounded codes | 253 | 299 |
| 1 cell of each strip of one matmul, at the limit of its distance from the start | 300 | 1 |
| 1 or 13 cells of each strip, within both range limits | 61, 284 | 1, 5 |

A forged strip cell within range is found only if a gradient history covers it, so that gap widens with the model. In 40 steps the strip
forgeries of `full` are nearly the same, and move the delta by 15%.

The coarser rounding of large pools changed none of eight weight and delta rows of `full` by more than 2. With it and 500 steps, the two forgers that aim at the
codes were refused 267 and 299 times.

### Honest sites

The real verifier refused 0 of 10,000 audits of 500 honest `small` deltas, with 1 to 500 steps and a third of them rotated, and 0 of 100 of `full` with
the coarser rounding.
