# Steady shares

**This rule closes one channel, and not the leak.** It stops the methods that read the variation of the sites' shares. A method that reads the published weights themselves needs [centering](centering.md) too.

## Problem

Any member recovered 45 of 60 floor plans from a day of revisions of three pools of 20 sites. A floor plan lies in its site's persistent offset from the mean delta. The offsets
sum to about zero, so a revision shows one only when its site's share *varies*: through an absence, or the gates' weight ([blind-separation.md](blind-separation.md)).

The rule had to leave the closing of a round fast, at 400 sites and later at 300 million weights.

## Options

The first three rows were measured with float32 prototypes, on three seeds for the first and the third, and one for the second.

| Rule | Floor plans | Learning kept | State | Verdict |
|---|---|---|---|---|
| Gaussian noise on the update | 3 of 60 at ε ≈ 600 a day | None at 20 sites | None | Affordable only at about 400 sites, which need it least |
| Noise from simulated warehouses | 4 of 20 | 99% | A simulator of the real sites | Leaves an excess |
| A moving average of each offset (`experiments/control_variates.py`) | 0 of 60 | 99% | 40 MB a `full` site, read and written in every round | Too expensive, see below |
| **A stored delta as the offset** | **1 of 60** | **100%** | About 400 bytes a site | Chosen |

The moving average is new bulk state. It must be hashed before the next round opens, replicated or rebuilt after a node's loss, and added to backups, bundles and retention.
We meant to shrink it by layer or by rounding, and did neither, because a compressed offset already exists: the site's last payload. It is erasure-coded, private, backed up and named by hash.

Three steps led to the rule:

1. **Only the shortfall needs an offset.** SAGA subtracts every site's offset and adds it back with a slow weight. If a delta counts with at most the slow weight, the two cancel for a site
   that is present with that weight. What remains is a *fill* for absent and damped sites: 3.9 a round among 20 sites with 5% absent.
2. **The old delta's common part must go.** "The last delta counts again" delays a share φ of the update by a round. In a direction that sites correct at once, the outer step is then stable only
   if momentum + rate·φ < 1, which is φ < 1/3 at the defaults: just the share of stragglers. We derived this and did not run it. The mean of the reference's round follows from its published update,
   the one before it and the weight decay, so a fill subtracts it without any new blob.
3. **A reference is aligned to today's base.** The old base is not needed. The drift of the frame adds a rotation, which is the same for all sites and changes no prediction.

## Results

`small`, 20 sites, 5% absent, 96 rounds at the full outer rate, the first ones included. Seeds 4, 5 and 6 were not used for tuning. A floor plan counts if any of eight methods, with the best of three ridge penalties,
reaches an AUC of 0.95. The author of the rule also chose the methods, and none is adapted to fills. The review's penalties were changed after these runs; in them it touched one delta, by 4%.

| Rule | Members, of 20 | Other warehouses | Mean best AUC, members / others | Held-out ratios, rounds 89 to 96 |
|---|---|---|---|---|
| No steady shares | 16, 14, 15 | 5.3% to 6.7% | 0.96 / 0.89 | 0.325 / 0.313, 0.323 / 0.304, 0.318 / 0.297 |
| Steady shares | 0, 0, 1 | 1.7% to 2.3% | 0.87 / 0.87 | 0.323 / 0.310, 0.320 / 0.302, 0.317 / 0.297 |

Without the rule, the differences between the first twelve rounds alone show 10 of 60. With it they show none: a weight is the plain mean of the gates' weights until round 64, and an absence does not lower it.

## What failed

**Fills let a coalition bypass the gates.** Six of 20 sites submitted two harmful deltas within every limit, and then stayed away. Their references counted again in each round, unvalidated. That left **65%** of the improvement,
which is worse than any attack on version 4. References older than two rounds now share a small weight. With a limit of 320 the attack left 98%.

**That limit shows floor plans when it binds,** because scaling makes the shares vary again. With it, and a reference that needed 3/4 of the steady weight:

| Run, one seed each | Members | Others | Which |
|---|---|---|---|
| 20% absent, 72 rounds | 2 of 20 | 3.3% | A site whose weight had fallen to a third, so that its reference grew old; one that missed three rounds in a row |
| 3 sites leave and 3 join, 96 rounds | 3 of 20 | 2.0% | Two that left, and one that was absent while those filled the limit |

So the limit is now 256 plus a sixteenth of the round's weight, about 500 at 20 sites, and a reference needs half of the steady weight. The same two runs then gave **2 of 20** (others 1.3%) and **1 of 20** (2.7%), so frequent absences still leave a small leak.

**Turnover costs learning.** The run in which three sites leave and three join ended at 0.341 / 0.327, against 0.329 / 0.311 without steady shares: 94% of the improvement, and 89% at 5 steps, on one seed.
The likely cause is that a departed site's reference pushes in one direction for 64 rounds; the joiners' low weights are another. A faster fade is untried.

## The pool size

`benchmarks/privacy/large_pools.py` draws 30 days of rounds without steady shares, from real deltas at one revision. It is an estimate on one seed, and a similar one overstated a real day's leak twofold.
So many rounds give so many candidates that a third of all warehouses match one.

| Sites | Members / others, 5% absent | 30% absent |
|---|---|---|
| 100 | 77% / 34% | 53% / 32% |
| 160 | 58% / 35% | 48% / 33% |
| 224 | 51% / 37% | 48% / 35% |
| 400 | 43% / 38% | 43% / 36% |

We expected a size without any excess, and found a slow decline. At 400 sites it is 5 to 7 points, with a standard error of 4. The default limit of 256 accepted deltas is therefore a trade-off: the largest power of two
at which 400 sites with 30% stragglers pay nothing. An administrator can raise it to 1,024. Thirty days with steady shares were not measured.

## Cost

CPU time for `full`, from `benchmarks/rounds/aggregation_cost.py`: 12 ms for each fill, 28 ms for each earlier update, and 10 ms once. Gating one delta takes 57 ms, twice. But fills come after the close, and
**every node of the reduction reads all of them**, as it does capped deltas, so that the comparison of neighboring stripes covers them. They overlap the exchange of the sums.
By estimate, 200 `full` sites with 30% absent cost each node 0.5 GB and 1.5 core-seconds. That was not timed on nodes. Dividing the fills among the nodes needs a second node's checksum for each.

## Failures, retention and removal

- A payload survives any minority's loss, so a lost node costs no fill. After a failed attempt the publisher tests each reference, and the report lists those that it omits. Replay names them as not checked.
- Retention would delete a reference that a retained round needs for its replay. A reference only moves forward, so the oldest retained report names all such payloads, at most one a site. They are kept, but not repaired.
- A revoked or suspended site's fills end at once, and a revert or a new recipe discards all shares. Each is a step in the shares, and can show a floor plan. We preferred that to counting a removed site's delta.
- A new site in an old pool starts at 1/64 of a weight, and has 63% after 64 rounds. Sites that outnumber the old ones mask each other, and rise within a few rounds.
