# The rounding step of large pools

Pools of 100 sites or more rounded their large layers with a step of 5 in place of 2.5. The condition for that was that learning loses nothing, but
[one round kept 96% / 94%](small-pools.md#the-coarser-upload-with-100-full-sites) of its 1-step / 5-step improvement, with any number of sites. **The step is now 4.**

Unless stated, the runs use the same 64 `full` deltas of 500 steps, from a base with held-out ratios of 0.3896 / 0.3601. Lower is better. No delta was refused.

## The clip was half of the cause

We blamed the clip norm, which had been calibrated for the finer step. Calibration gives 3.2% more for step 4, and 4.9% more for step 5. Twelve sites:

| Step | Gates | Ratios |
|---|---|---|
| 2.5 | For 2.5 | 0.3581 / 0.3303 |
| 5 | For 2.5 | 0.3586 / 0.3313 |
| 5 | For 5 | 0.3584 / 0.3314 |
| 2.5 | No clip | 0.3578 / 0.3302 |
| 5 | No clip | 0.3581 / 0.3314 |
| 5, in the input layer only | No clip | 0.3575 / 0.3312 |
| 5, in the two hidden layers only | No clip | 0.3586 / 0.3306 |
| 5, with stochastic rounding | No clip | 0.3578 / 0.3303 |

Matching gates recover about half of the 1-step loss, and none of the 5-step loss. Stochastic rounding adds more noise and loses nothing, so the cause is **bias**.

The encoder's deltas have an RMS of 0.45 steps of size 5. Rounding to nearest then sets most values to zero, and shrinks every site's delta alike, so the mean keeps
the error. For a Gaussian, the slope of the rounded on the exact value is about 1 − 2·exp(−2π²·(RMS / step)²). One real delta:

| Step | Code limit | Slope: input layer | Encoder's hidden layer | Predictor's hidden layer |
|---|---|---|---|---|
| 2.5 | 8 | 1.000 | 1.000 | 1.000 |
| 3.5 | 6 | 0.999 | 0.999 | 1.000 |
| 4 | 5 | 0.995 | 0.994 | 1.000 |
| 5 | 4 | **0.959** | **0.964** | 0.996 |

## Options

Differences from step 2.5, in units of 0.00001. `python -m benchmarks.learning.rounding` pairs eight groups of eight sites, and gives their standard error.
One round of all 64 gains about 2,700 / 2,300 units. Its three round seeds share the deltas, and differ in the gates' samples.

| Step | Payload, MB | Groups of 8: 1-step | 5-step | All 64, for each round seed |
|---|---|---|---|---|
| 2.5 | 5.81 | | | |
| 3.5 | 4.98 | +3 ± 6 | +13 ± 8 | −11 / −15, −13 / −20, −8 / 0 |
| **4** | 4.52 | +2 ± 6 | +18 ± 7 | 0 / +6, −26 / −34, 0 / +18 |
| 4, and 2.5 in the input layer | 4.57 | +17 ± 2 | −5 ± 4 | |
| 5 | 4.05 | −22 ± 14 | **+117 ± 16** | +18 / **+117** |

Steps 2.5, 4 and 5 have calibrated gates. The other two rows have those of 2.5, with the clip norm raised by 2.2% and 0.4%. The mean weights of the groups are equal to within 1 of 256.

- **Step 4** loses 2.6 standard errors at 5 steps in groups of 8. Step 3.5 has a sixth of its bias and nearly the same loss, and neither loses with 64 sites. So we attribute that
  loss to noise, which is a reason to keep 2.5 in small pools. A bias in proportion to the slope would be 0.7% of a round's gain, which these runs cannot exclude.
- **A finer input layer** looked like a cheap fix, since that layer causes most of the 5-step loss with 4% of the weights. But the two layers' biases have opposite effects on the
  1-step ratio, so it only moves the loss there.
- **Stochastic rounding** would allow step 5, but the audit must repeat the rounding, and [dither weakened the gates](update-and-momentum.md). We did not build it.

Over 8 rounds of nine sites from the genesis (one seed), step 2.5 reached 0.2893 / 0.2901 and step 4 reached 0.2891 / 0.2889, which keeps 100.1% / 100.5%.
The order of the two changed between rounds. The verifier passed all 20 audits of one honest delta with step 4; the forgeries were measured only with 2.5 and 5.

Real logs were not measured. A recipe or data whose deltas have a smaller RMS would have more bias.

## Gates that match the step

`pool init`, `pool configure` and the simulator already calibrated with their step, and a growing roster never changes it. `pool upgrade` set the step after it had
copied or calibrated the gates. A version 1 pool now calibrates with its step. A version 2 pool keeps its gates, which the administrator may have tuned, and therefore
step 2.5, until `pool configure` changes the step and calibrates. The first round after that still clips to the last round's median norm, which is 3% too small.
