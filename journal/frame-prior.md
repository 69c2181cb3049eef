# A prior for the alignment

## Problem

After the switch to the decoder loss, a test failed: one trained model, submitted in two frames, gave updates that differed by 29%.

The whitening term had kept all 64 latent directions at unit variance. Without it, the latent has only as many directions as the data. On real
logs its singular values run from 1,514 down to 1.4 (Q10), and half of them are below 10. Procrustes is undetermined in such directions, so
rounding noise chose their rotation. That changes no prediction of the one site, but it rotates the weights that read and write those directions.
The aligned delta is then mostly noise, and the clip scales the real part down with it.

## Options

A site declares its starting frame F, and the audit binds it. So `Fᵀ` is the right rotation except for the drift of one round. We add
`2^−shift · ΣZ₀² · Fᵀ` to the cross moment: strong directions still follow the probes, and weak ones follow the declared frame.

The norm of one honest delta after alignment:

| Data and steps | Before alignment | No prior | Shift 14 | Shift 10 | Shift 6 |
|---|---|---|---|---|---|
| Real logs, 500 | 5.1 | 22.3 | 9.7 | 7.1 | 5.8 |
| Warehouse, 500 | 8.2 | 9.9 | 9.8 | 9.3 | 8.5 |
| Warehouse, 8 | 0.53 | 1.55 | 1.54 | 1.48 | 1.22 |
| Warehouse, width 64, 32 | 0.61 | 3.48 | 1.54 | 1.40 | 1.02 |

14 warehouse sites, 16 rounds, one seed. The two pairs had different weighting rules, so compare only within a pair.

| Shift | 1-step / 5-step | Open-loop planning |
|---|---|---|
| 7 | 0.405 / 0.376 | 68% |
| **4** | 0.401 / 0.357 | 74% |
| **4** | 0.394 / 0.356 | 77% |
| 2 | 0.396 / 0.360 | 80% |

Shifts 4 and 2 are within the noise of each other. We chose 4, which leaves more to the probes. Using `Fᵀ` alone was not tried.

## Why it went unnoticed

The residual was small, about 0.1. It weights each direction by its energy, so it cannot show this fault. The norm of the aligned delta does.
