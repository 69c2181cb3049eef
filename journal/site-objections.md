# The sites' objection to a worse model

## Problem

The best revision is chosen on withheld episodes. If those are few, or resemble what the sites train on, they miss overfitting, and the pool gets worse in every round without a revert.
Each site already scores every base on its own held-out episodes, but its vote could only approve one.

## Options

| Option | Verdict |
|---|---|
| A notice from the sites' error reports | It names the loss and does not end it. The reports are also outside the round's record, so replay could not follow a revert. |
| Also check the public episodes | Reasoned, not run. The genesis was trained on them, so an old pool drifts away from them with good reason. |
| Revert once most sites are far above their lowest error | Reasoned, not run. The best revision is then the very base to which they object, so the pool would discard every result for good. |
| Keep a second best revision, which the sites choose | Reasoned, not run. Retention, backups and recoveries would all have to keep one more set of weights. |
| **Two objections: the first holds the best revision, and the second reverts to it** | Chosen. The target is the record's best revision, which every part already keeps. |

A site objects `worse_than_lowest` if its ratio exceeds its lowest by half of `regression_limit`, and `worse_than_best` if it also exceeds that of the best revision by as much.
An objection needs the same majority as an approval, so a lying 30% can neither raise nor block one.

## Results

The tests' tiny model, 40 rounds, seeds 1 to 3, on which nothing was tuned. Each cell has the largest rise of the 1-step ratio in other warehouses.

| Pool | Version 5 | Version 6 |
|---|---|---|
| 3 sites of 6 episodes; the withheld ones are among those | 0.372, 0.440, 0.310 | 0.122, 0.140, 0.089 |
| The same sites; 2 withheld episodes of another warehouse | 0.154, 0.029, 0.072 | 0.100, 0.029, 0.067 |
| 4 sites of 128 episodes; default withheld episodes | 0.007, 0.003, 0.002 | The same, with no objection |

The first pool reverts 3 or 4 times, where it never did, and its status names the cause in 37 or 38 of the 40 rounds.

## What remains

A vote comes one round after its revision, so the best revision can be one round's loss beyond the margin. The rise is therefore up to three times `regression_limit`, not once.
Sites with fewer than 8 episodes hold none out. They at first abstained, and now [object on the public episodes](bugs/small-pool-regression.md#sites-without-held-out-episodes).
