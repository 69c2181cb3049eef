# The preset `large`: its shape, its genesis and its calibration

## Problem

At 301 million weights, `pool init` needed 24 GB, and pre-trained for 13 steps to a held-out ratio of 0.98. Its calibration would have trained 9 times for 500 steps.
All figures are from 6 cores of a shared AMD EPYC with AVX-512, and from one run unless a range is given.

## Shape

A node embeds 512 probes for each delta, against 128 on `full`, and the first layer decides what a delta discloses. So the encoder stays that of `full`, and the predictor gets the weights.
A node then multiplies each weight by 207 rows, against 208. These are calculated for 500 steps, with the audit's counts scaled to the width:

| Predictor | Weights, millions | Trace as reserved, GB | Strips (limit 4,096) | Bound on the answers, MB (limit 67) |
|---|---|---|---|---|
| 6,400 × 8 | 301 | 8.6 | 3,969 | 56 |
| **7,552 × 6** | 300 | 7.5 | 3,979 | 58 |
| 8,448 × 5 | 301 | 6.9 | 4,074 | 61 |
| 9,728 × 4 | 300 | 6.2 | 4,237 | 65 |
| 11,904 × 3 | 301 | 5.3 | 4,607 | 73 |

The chosen one has the smallest trace within the largest allowed width, 8,192. In 500 steps its accumulators reached 5% of the audit's limit, against 4% on `full`.

## Genesis

| Pre-trained with the same budget | Steps | 1-step ratio | 5-step ratio |
|---|---|---|---|
| `full` | 195 | 0.639 | 0.506 |
| **256 wide, depth 6, latent 256** | 2,000 | 0.448 | 0.413 |
| The same with a latent of 64 | 2,000 | 0.451 | 0.412 |
| 512 wide | 1,500 | 0.442 | 0.416 |

`model/widening.py` then adds the units, and changes no bit of a prediction. The narrow model has the final depth: a layer with a leaky activation cannot be an exact identity.
`full` keeps its genesis, on which its published figures rest. A widened one would start it at 0.459.

**Exact zeros were a mistake.** A layer of 7,552 inputs moves a weight by about 2 forward units in a round, and a gate or a mean takes a fraction of that. Weights that all start at 0 round such an update away together.
Now each starts at a random value that rounds to 0. One site, 500 steps, from a ratio of 0.441:

| Neutral weights | A quarter of the delta | The whole delta | Entropy of a code, bits |
|---|---|---|---|
| Zeros | 0.449 | 0.414 | 2.36 |
| **Random remainders** | 0.423 | 0.408 | 2.21 |

A predictor of 1,536 units had not shown this: with zeros its quarter gave 0.422.

## Calibration

Above 67 million weights, two sites train one after the other for one round, and the range check observes the first. That is 2 runs in place of 9: 176 to 190 s, and 6.7 to 7.2 GB.

The first version refused the six sample recordings in one of two runs, because the mean of two deltas was worse than the genesis (0.739 to 0.751). That is the noise that a pool averages out.
The check now also accepts the deltas' first-order gain. Two deltas remain a small sample for the limits: on those recordings, the shrinkage gate left a first delta the lowest weight. From the second round on, the gates follow the median.

## Learning

`python -m benchmarks.large.learning --sites 3 --rounds 2`, with synthetic warehouses and one seed. The figures are the held-out ratios at 1 and 5 steps. Every delta had the full weight.

| Preset | Genesis | Round 1 | Round 2 |
|---|---|---|---|
| `full` | 0.634, 0.517 | 0.494, 0.415 | 0.439, 0.393 |
| `large` | 0.437, 0.415 | 0.403, 0.383 | 0.355, 0.347 |

This shows that `large` learns, and no gain from its size: its lead comes from its genesis and perhaps its latent. One delta took a predictor of 1,536 units to 0.413, and that of 7,552 to 0.408, at 16 times the CPU time.
Nothing was run to convergence.
