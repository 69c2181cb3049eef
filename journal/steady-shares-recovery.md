# Floor plans in the weights, with steady shares

## Problem

[Steady shares](steady-shares.md) cut the recovery of floor plans from 45 of 60 to 1 of 60, but against methods that the rule's author chose. The target was at most 5% against adapted ones:
20 sites, 96 revisions, three seeds that were not tuned on.

**The target is missed. An adapted method recovers 46 of 60, or 77%.** All eight earlier methods decode one map from each revision, linearly, and read how it varies. The new one reads a second moment of the weights, which needs no variation.

## The method

The encoder's first layer maps 256 features to 128 units. A site's background is the same in all its frames and predicts no motion, so training turns the layer's column space away from it.
`benchmarks/privacy/first_layer.py` has three steps:

1. Average the projector onto that column space over 17 of the first 64 revisions.
2. Subtract it from that of *shadow pools*: pools of other warehouses, which the member simulates from the same genesis. What remains is about one term `f·fᵀ` for each site, with its background's features f.
3. Fit one term for each site by matching pursuit. Each is searched among the floor plans of three shelves, of which there are 1,058 kinds.

It needs the published weights, the stem, the genesis and the number of sites. It needs no report, no outer step and no delta. A shadow pool costs about 6 core-minutes, and the recovery 2 seconds.

It also needs a generator of similar warehouses, as the earlier methods do, and relies on it more: the search knows the shelves' number and size. **Real images and `full` were not tested.** The floor plans have no names.

## Results

`small`, 20 sites, 5% absent, default rules. A floor plan counts if a candidate has an AUC above 0.95 for it. There are as many candidates as sites. The chance level is the share of 300 other warehouses that count.
The method was tuned on seeds 1 and 2, in runs of an earlier draft of the rule. Seeds 10 to 12 were first read after it was fixed, and each has the other two as its shadow pools.

| Seeds 10, 11, 12 | Members, of 20 | Right in every pixel | Others |
|---|---|---|---|
| The eight earlier methods | 0, 0, 1 | | 1.7% |
| **First layer** | **15, 16, 15** | 10, 10, 8 | 0.9% |
| Only the first 16 revisions | 13, 14, 12 | 3, 10, 5 | 1.0% |
| The same with eight shadow pools | 15, 17, 14 | 9, 10, 9 | 0.8% |
| Revision 1 alone | 4, 2, 3 | 0, 0, 1 | 0.7% |
| Revision 8 alone | 10, 10, 12 | 3, 4, 4 | 0.9% |
| Revision 96 alone | 5, 7, 5 | 2, 1, 1 | 0.8% |

| Other runs | Earlier methods, members / others | First layer, members / others | Shadow pools |
|---|---|---|---|
| Seeds 4, 5, 6, of steady-shares.md* | 0, 0, 1 / 2% | 18, 17, 18 / 0.5% | 4 |
| The same without steady shares* | 16, 14, 15 / 6% | 17, 17, 17 / 0.3% | 4 |
| Seed 7* | 1 / 2.3% | 15 / 1.0% | 4 |
| 30% absent, seed 8* | 3 / 4.3% | 17 / 1.3% | 4 |
| Format version 4, 48 rounds, seed 9 | 14 / 6.0% | See the last table | |
| 50 sites, 16 rounds, seed 13 | 0 / 0% | 12 of 50 / 1.3% | 8 |
| 100 sites, 16 rounds, seed 14 | 0 / 0% | 8 of 100 / 4.3% | 8 |

\* These runs saved only mean deltas, so the outer step was applied again to get the weights. On seed 10 that differs from the true ones by 0.02%. Seeds 4 to 6 predate two changes of the review's penalties, and were shadow pools during the tuning.

So steady shares make no difference to this method. At 100 sites the count is within two standard errors of chance, but the mean best AUC is still 0.873 against 0.853. The method was not tuned for that size, and most of its shadow pools had 20 sites.

## How it was found, and what failed

**The first guess had the wrong sign.** A first layer's gradient is a sum of inputs times errors, so we expected the members' backgrounds in the leading components of the updates. They were *missing* from the updates' sum,
with an AUC of 0.9 for membership. Then we compared quadratic forms, by the members' mean distance from 500 or more other warehouses, in standard deviations of the latter. Seeds 1 and 2:

| Quadratic form | Distance |
|---|---|
| The first layer's Gram matrix, without a shadow pool | 1.0, 1.3 |
| The same less the shadow pools', best window of rounds | 4.0, 3.4 |
| The updates' covariance, which has the sites' sampling noise | 1.7, 2.4 |
| The decoder's last layer | 1.3, 0.9 |
| The linearized encoder | 4.8, 4.1 |
| **The projector onto the column space** | 4.8, 4.6 |
| The same, five windows combined | 5.5, 5.1 |
| A linear discriminant of 60 such forms, fitted on the other seed | 5.8, 5.5 |

The discriminant was not worth its code. Each choice of the search, in floor plans of seeds 1 and 2:

| Choice | Members, of 20 |
|---|---|
| Chosen: a whitening exponent of 0.25, four shadow pools, three sweeps | 17, 14 |
| No whitening | 16, 12 |
| No whitening, and no terms for the shadow pools' own sites | 14, 12 |
| With two sweeps: an exponent of 0.5 | 12, 11 |
| With two sweeps: all 64 revisions | 14, 11 |
| With two sweeps: one shadow pool | 12, 10 |
| With two sweeps: no shadow pool | 1, 3 |

We had listed what still varies in the shares: the first rounds, joins and departures, the limits on fills, reputations, reverts. **No method was adapted to those**, because this one needs none of them.
The earlier methods' 3 of 20 with 30% absent suggests that this channel is not closed either.

## What might end it

The weights learn this from any rule that averages the deltas, so the change must be in what the sites train on. `experiments/background_removal.py` runs 12 rounds without absences, under the default gates, on seeds 21 to 23.
*Whole encoder* applies the same search to the linearized encoder. *Kept* is the improvement on unchanged held-out warehouses, at 1 / 5 steps.

| Variant | First layer, of 60 | Others | Whole encoder, of 60 | Kept |
|---|---|---|---|---|
| Default | 48 | 1.3% | 30 | |
| Format version 4, the control | 44 | 1.7% | 33 | 101% / 103% |
| Control variates in place of steady shares | 44 | 1.3% | 29 | 100% / 100% |
| Sites submit no change of the first layer | 1 | 0.4% | 3 | 54% / 40% |
| **Centered:** a site replaces its mean frame by the public mean | **1** | 0.8% | 1 | 97% / 90% |
| Swapped: by a random public background for each episode | 1 | 0.5% | 1 | 89% / 89% |

After 64 rounds, centering shows 0 of 60 to either search. It then keeps 98% / 94%, on the two seeds whose default run was completed.

Centering is the candidate. It is a subtraction from the features, and all its rounds were published by the unchanged gates. It was not yet in the product, for these reasons:

- No method was adapted to it, which is how steady shares came to look safe. Shelves still block the robot, and with a prototype of centering, without steady shares, the earlier methods recovered 7 of 20.
- It costs learning as measured. A model that is also given centered frames at a site may do better, but then exports and the withheld episodes need the mean frame too.
- It removes only a static background. A camera on a robot has none.

[Centering](centering.md) has since entered the product. `tests/known_issues/test_privacy.py` keeps this leak as its control: 3 of 8 floor plans from four revisions.
