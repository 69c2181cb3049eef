# Attempts to name weak harm, find mild camera faults and spare unusual sites

None is adopted. `experiments/detection_attempts.py` runs them on synthetic `small` pools, in one process and without audits.

## Evidence over several rounds

Each cell is a site's excess over the round's median increase, averaged over eight rounds of 15 sites. One round names a site from 0.02.

| Site | Seed 4 | Seed 5 | Seed 6 |
|---|---|---|---|
| The highest of 9 usual sites | 0.0033 | 0.0006 | 0.0014 |
| Honest, with 256 transitions | 0.0053 | 0.0012 | 0.0013 |
| Honest, with a robot twice as fast | 0.0074 | 0.0083 | 0.0102 |
| Negates 10% of its actions | 0.0001 | 0.0011 | 0.0115 |
| Negates 25% | 0.0187 | 0.0111 | 0.0103 |

Averaging removes the sampling noise, but an unusual honest site's excess persists too. A threshold that finds the last row lies within 0.0001 of an honest site. **It loses.**

## A lower margin for error reports, and the action gap

The range over 60 warehouses, after eight rounds, on seeds 4 and 5. The gap is the increase of the ratio with shuffled actions.

| Camera | Ratio less the public ratio | Gap |
|---|---|---|
| Upright | −0.09 to 0.15 | 0.74 to 1.08 |
| Rotated by 15° | −0.04 to 0.18 | 0.73 to 1.11 |

The rotation moves the median by 0.04 to 0.05, less than warehouses differ, and the gap not at all. **Neither separates them.**

## Full weight for a delta with a gain

A delta with at least half of the typical gain keeps its full weight, whatever the gates and the effect limit measure below their refusal limits. 14 honest sites and a minority run for 16 rounds.

| Minority | Seed | Current rule | Its relative weight | With this rule | Its relative weight |
|---|---|---|---|---|---|
| Honest: twice the contrast, half of it, a faster robot, 256 transitions | 4 | 0.378 / 0.348 | 0.36, 0.46, 0.55, 0.61 | 0.375 / 0.343 | 1.00, 0.98, 0.72, 0.59 |
| 6 shuffle 15% of their actions | 4 | 0.382 / 0.355 | 0.36 to 1.03 | 0.381 / 0.351 | 0.38 to 1.01 |
| 6 cause an oscillation | 4 | 0.402 / 0.356 | 0.91 to 1.02 | 0.408 / 0.365 | 0.92 to 1.00 |
| | 5 | 0.416 / 0.366 | 0.73 to 1.04 | 0.406 / 0.357 | 0.75 to 1.04 |
| 6 train on the public episodes and shrink the weights | 4 | 0.377 / 0.346 | 0.00 | 0.374 / 0.343 | 0.02 |
| | 5 | 0.369 / 0.326 | 0.00 | 0.375 / 0.329 | 0.13 |

**It is promising, but not shown to be safe.** It restores the weight of sites with another contrast, and these attacks gain nothing consistent. But none was tuned for it. Any site can
obtain a gain from the public episodes, and could then use the range up to the refusal limits, 12 to 19 times the full-weight limits, at full weight. The contraction has no refusal limit.
The optimizers stay below the full-weight limits, so they must first be extended. It would need another round format.
