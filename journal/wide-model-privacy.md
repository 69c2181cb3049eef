# What wide latents and the preset `large` disclose

## Problem

Default sites declined a latent above 64 and a predictor above 3,072, because nobody had measured them. A latent of 256 can hold a whole frame of 256 features, and `large` has 290 million weights in its predictor,
which [the existing decoders](recipe-limits.md) hardly read.

## The autoencoder decoder

`benchmarks/privacy/recipes.py`, paired, 32,000 transitions a site, 500 steps, one base revision, 24 deltas (16 where marked). *Excess* is in thousandths of a correlation. Hidden widths are 512, and depths 2, 2, 1, unless stated.

| Network | Training / unused matches (standard error) | Excess | A default site |
|---|---|---|---|
| Latent 64 | 620 / 581 (16) | 0.44 ± 0.17 | Submits |
| Latent 128 | 653 / 643 (22) | 0.06 ± 0.13 | Submits |
| Latent 256 | 686 / 665 (26) | −0.03 ± 0.17 | Submits |
| The same with 1,024 features | 1,730 / 1,655 (38) | −0.03 ± 0.16 | Submits |
| The same with a predictor of 6 × 1,024 (16) | 529 / 500 (14) | 0.36 ± 0.20 | Submits |
| `full` with latent 256 (16) | 352 / 330 (14) | 0.33 ± 0.09 | Submits |
| Latent 256, decoder depth 2 | **1,244 / 1,132** (37) | 0.23 ± 0.18 | Declines |
| Latent 256, encoder depth 3 | **1,134 / 1,057** (27) | 0.45 ± 0.16 | Declines |

`full` itself has an excess of 0.46 ± 0.10. **We expected a wide latent to memorize more, and this decoder shows less.** Perhaps an autoencoder that can copy its input has less need to remember it.

## The predictor

`benchmarks/privacy/wide_models.py` adds a decoder of the predictor's units, a rollout of eight steps from public frames, and a membership test. That test compares two deltas of one site on an episode,
which no reader of one delta can do: on `small` it has an AUC of 0.75, where the manual's has 0.55. It serves to compare models. The base is a widened narrow model, like the genesis of `large`.

| Network | Deltas | Membership AUC | Rollout: matches; excess | Autoencoder: matches; excess |
|---|---|---|---|---|
| `small` | 8 | 0.75 | 8 / 9; 0.4 ± 0.3 | 47 / 38; 0.6 ± 0.1 |
| Latent 64 | 8 | 0.88 | 105 / 94; 0.5 ± 0.2 | 142 / 131; 0.3 ± 0.2 |
| Latent 128 | 8 | 0.89 | 123 / 108; 0.7 ± 0.5 | 138 / 145; −0.2 ± 0.1 |
| Latent 256 | 8 | 0.89 | 127 / 118; 1.3 ± 0.5 | 187 / 178; −0.1 ± 0.2 |
| The same, predictor 6 × 512 | 8 | 0.87 | 142 / 130; 0.3 ± 0.3 | 168 / 165; 0.5 ± 0.4 |
| The same, 6 × 1,024 | 4 | 0.91 | 70 / 62; 0.7 ± 0.6 | 82 / 64; 1.0 ± 0.4 |
| `full` | 4 | 0.92 | 55 / 46; 0.8 ± 0.6 | 46 / 40; 0.4 ± 0.1 |
| `full`, latent 256 | 4 | 0.94 | 73 / 65; 1.1 ± 0.8 | 79 / 75; 0.5 ± 0.4 |
| **`large`** | **2** | **0.95** | 48 / 41; 1.9 | 40 / 38; 0.2 |

The units decoder matched no frame on any model, and its best correlation was 0.56. Our first membership test gave 0.500 everywhere: a `Network` reads its weights lazily, and the benchmark had overwritten them.

## Decision

Default sites accept a latent up to 256 if the encoder and the decoder have at most three hidden layers together, and a predictor up to 6 × 7,552. The encoder's and the decoder's widths stay at 3,072.

`large` shows frames no better than `full`, as far as two deltas can tell; the rows above it are its proxies. Membership is a little easier: the separation is 2.35 standard deviations against 1.96.
We did not raise `min_transition_count` for that, since its default is already four times these sites' size. Not measured: `large` after many rounds, its audit's histories, its floor plans in revisions, and real images.
