# The latent's width as a setting

## Problem

The latent was 64 wide in 17 places, while robot world models have 192 or more. The model report measured an 18% lower error at 256 with a moving camera, where a wider hidden layer gave little.

## Design

`ModelConfig.latent_width` is absent by default, so every stored configuration, payload and hash keeps its bytes. It is a multiple of 64, like every layer's output, because the kernels work on panels of 64 columns.
The trainer, the prover and the verifier follow the step table, and needed no change. What had to change were the bounds:

| Place | At 64 | Why it fails at 256 | Now |
|---|---|---|---|
| Folding a frame | 64 products below 2^55 | The sum reaches 2^63 | A frame's entries are at most 2^34 / width. An orthogonal one has at most 2^24. |
| Normalizing the moment | 4,096 squares of 24 bits | The sum reaches 2^64 | One bit fewer for each doubling |
| Probes of a large model | 128 | Fewer rows than columns leave the rotation undetermined | Twice the width |
| The term `whitening` | A covariance of 128 latents | Its rank is below the width | Refused |
| The report's rotation | 8,192 bytes | See below | Up to 131,072 |

The 24 Newton-Schulz steps and the tolerance stay: a polar factor is within 2e-5 of SciPy's at each width, and optimal to 1e-4 at any rank.

**What the tests missed.** Rounds in one process passed, but a real node closed its round for ever: the report's `matrix` had a length limit, which only decoding checks. The tests now decode a round's metrics.

## Learning

Synthetic warehouses, `hidden_width` 256, 8 sites, 6 rounds, one seed. The figures are the held-out ratios at 1 and 5 steps.

| Width | Genesis | After 6 rounds | With 3 of the sites rotated |
|---|---|---|---|
| 64 | 0.477, 0.422 | 0.336, 0.329 | 0.337, 0.329 |
| 128 | 0.460, 0.410 | 0.321, 0.317 | 0.322, 0.318 |
| 256 | 0.443, 0.399 | 0.319, 0.317 | 0.318, 0.318 |

So the alignment loses nothing at any width, and the gain with a fixed camera is as small as the report found. A moving camera was not run again.

What a wider latent memorizes is measured in [its own entry](wide-model-privacy.md).
