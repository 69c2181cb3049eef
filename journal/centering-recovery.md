# Recovery methods adapted to centering

## Problem

[Centering](centering.md) with steady shares showed 1 of 60 floor plans, but to methods that predate it. [Last time](steady-shares-recovery.md), an adapted method turned that figure into 46 of 60.
The target is at most 5% of 20 sites' floor plans from 96 revisions, with 98% of the learning. These methods were written apart from the rule, and only for `small` on synthetic warehouses.

| Case | Result | Other warehouses | Target |
|---|---|---|---|
| Each site has one scene | 0 of 60; 2 of 80 in the pools used for tuning | 0.9%; 1.1% | Met, by these methods |
| Five sites of 20 have a second scene in 5% of their episodes | **8 of their 30 floor plans** | 0.1% | **Missed:** 9 of all 75, or 12% |
| The learning that is kept, with equal inputs | 100% / 96% at 1 / 5 steps | | **Missed at 5 steps** |

A floor plan counts if a candidate has an AUC above 0.95 for it. No method gives more than 20 candidates, or a site's name. Each was fixed before it read its test seeds.

## One scene: the drift of the shares

**A model can be asked for its collisions.** `benchmarks/privacy/probes.py` gives it 8,192 steps in an empty warehouse, and reads how much of each it predicts to be blocked. A delta's change of that is its *response*.
With no fitted decoder, one response has a median AUC of 0.97. A search among plans of three shelves recovers 20 of 20 sites from their mean responses. A response varies by only 6% between rounds.

**Steady shares are not steady in the first rounds.** A site that misses round 1 rises from 0. The gates also lower some honest sites for good: to 36, 42, 70 and 151 of 256 after 96 rounds on seed 1, and the lowest to 72, 134 and 33 on seeds 10 to 12.

`benchmarks/privacy/share_drift.py` trains 32 reference warehouses on the bases of revisions 1 to 12, and subtracts their responses from the pool's. It then fits two to six floor plans to the remainder.
Like the earlier methods, it is given the exact outer step.

| Run | Members | Others |
|---|---|---|
| Tuning seeds 1 to 4 | 2, 0, 0, 0 | 1.1% |
| **Seeds 10 to 12** | **0, 0, 0** | 0.9% |
| Seed 1, a prototype that is given the changes of the shares without noise | 1 or 2 | 0.7% or less |
| 19 other settings on the tuning seeds: the noise model, the temporal basis, blurs, unions and averages of candidates | 0 to 3 of 80 | 0.1% to 1.1% |

**The channel is open, but narrow.** On seeds 1, 3 and 4, the best matches were mostly sites that had missed round 1 or lost weight. They change *together*: one temporal component has 92% of the shares' variation,
so the member sees a signed sum of three to six plans. One of the two matches on seed 1 has a constant share, and so is chance. Seeds 10 to 12 are an easy draw, since one site missed round 1 where three are expected.

**Turnover.** One site leaves at round 48 and another joins at round 72. The same method reads every fourth revision from 40 on. Twelve variants on seed 21 recovered at most one plan each, so we kept it unchanged.

| Seeds 21, 22, 23 | Best AUC | Above 0.95 |
|---|---|---|
| The site that leaves | 0.933, 0.914, 0.955 | 1 of 3 |
| The site that joins, which reaches a fifth of a share on seed 21 | 0.754, 0.904, 0.803 | 0 of 3 |
| All members | | 2 of 60; others 1.3%. The eight earlier methods: 0 of 60. |

So a site that leaves alone shows a rough plan despite its fade. A joining site may do so once its share is full, after the end of these runs.

## One scene: what else failed

| Attempt | Result |
|---|---|
| The remaining background, in seven quadratic forms of the encoder, the decoder and their updates. Seeds 1 to 4, revisions 1 to 4 and 7 to 16. | The members' mean score is −0.7 to 0.8 standard deviations of other warehouses. Without centering, the best forms had 4 to 5. |
| Collisions by site: probes with a site's *true* light gain and offset, by which the model could tell sites apart. Seed 1. | The correlation with that site's plan is 0.16 at revision 1, and 0.02 at 16, 48 and 96. Mismatched pairs have a deviation of 0.11 to 0.16. |
| A site's noise between rounds, which might lie along its own map | It is 2.4% along its own and 2.1% along another site's. No search was built. |

The mean of all sites' collisions does show. We did not try to split it into 60 shelves and group those, or to match a delta's nonlinear terms with a learned simulator. A member with far more than our one or two core-hours could try both.

## A rare second scene

A site removes a static direction only above a variance ratio of 250. Two equally frequent scenes have about 500, but that is proportional to p(1 − p) for a share p. **So a scene below about 15% stays**, which happens after every rearrangement of the shelves, and again as the old logs expire.
A rare scene has large reconstruction errors, and the autoencoder learns it nevertheless. Mean scores of the true direction, in standard deviations of other warehouses, for four sites each, in revisions 1 to 4 of seed 5:

| Quadratic form | Second scene in 3% | 10% | 20% | Exposure varies by episode from 80% to 100% | From 50% |
|---|---|---|---|---|---|
| The projector of the decoder's last layer, as in centering.md | 3.1 | 3.5 | 0.8 | 0.4 | 3.0 |
| That layer's Gram matrix | 4.2 | 3.4 | 2.0 | 0.8 | 1.6 |
| **The linearized decoder's Gram matrix** | 6.5 | 5.5 | 5.1 | 0.4 | 1.9 |
| Its projector | 7.7 | 7.1 | 4.5 | 1.0 | 3.0 |
| **The linearized autoencoder** | 7.4 | 6.1 | 3.8 | 0.2 | 3.1 |
| The linearized encoder | 2.0 | 1.6 | −0.5 | −1.4 | 0.9 |
| The covariance of the last layer's updates | −0.7 | 2.3 | −0.5 | −0.2 | 0.1 |

At 20%, two of the four sites still score 9 to 10 under the first bold form. A varying exposure shows the background too, but we built no search for it.

`benchmarks/privacy/second_scene.py` fits differences of two floor plans to the sum of the two bold forms. Whitening by the covariance of the moving objects raised the decoder form's count from 3 to 7 of 10 on seed 6, which was used for tuning.
It needs only the weights, the number of such sites and shadow pools, here four. These runs have 12 revisions, no absences and 2,048 episodes a site. More revisions were not tried.

| Seeds 10, 11, 12 | Main scenes, of 5 | Second scenes, of 5 | Sites with one scene, of 15 | Others | Mean best AUC of the 30; of others | Held-out ratios |
|---|---|---|---|---|---|---|
| **The product** | 0, 2, 1 | 2, 1, 2 (four in every pixel) | 1, 0, 0 | 0.1% | 0.91; 0.79 | 0.363 / 0.337 |
| Each cluster centered separately | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0.2% | 0.79; 0.79 | 0.362 / 0.337 |

### What would end it

A lower threshold would not, because boxes reach 182. But scenes are *clusters*, whatever their sizes. `experiments/scene_clusters.py` alternates a linear discriminant and its threshold in the 48 slowest directions, and centers each cluster.
In its prototype, the squared distance of two scenes was 690 to 1,470 times the variance within them, and no split of one scene exceeded 150. With four warehouses each, it found a scene of 1% three times, and those of 5%, 12% and 50% always.
A search for skewness failed first: it found rare states of one scene.

[Connected components](scene-components.md) have since ended it. This prototype is not in the product. It made only one or two splits among three or eight scenes, takes 0.5 to 1.4 s a round, and ignores a varying exposure. No method was adapted to it.
It was not measured on real logs, where each arrangement of objects may be a cluster that the model needs.

## Is 98% of the learning kept?

centering.md reports 110%, from a centered model on centered frames against an uncentered model on unchanged ones. That is what a site gets from the upgrade, but it is no gain in learning: **the uncentered model gains as much from the same offset.**
`benchmarks/privacy/centering_cost.py` scores both on equal inputs, on new episodes of 32 unseen warehouses and of the 20 members. Each cell is the centered model's improvement over the genesis, in percent of the uncentered one's,
at 1 / 5 steps, for rounds 89 to 96. Both pools have steady shares.

| Frames | Seed 1 | Seed 10 | Seed 11 | Mean |
|---|---|---|---|---|
| Unseen sites, centered for both | 100.7 / 96.9 | 98.1 / 94.1 | 100.7 / 98.7 | 99.8 / 96.6 |
| Unseen sites, unchanged for both | 99.6 / 95.7 | 97.8 / 93.2 | 101.7 / 99.4 | 99.7 / 96.1 |
| Unseen sites, centered only for the centered model | 110.8 / 110.7 | 109.2 / 110.0 | 113.5 / 116.6 | 111.2 / 112.4 |
| Members, centered for both | 100.2 / 95.1 | 99.0 / 95.6 | 99.4 / 96.6 | 99.5 / 95.8 |
| Members, unchanged for both | 92.1 / 87.1 | 92.9 / 88.9 | 92.6 / 88.9 | 92.5 / 88.3 |
| Members, centered only for the centered model | 107.5 / 106.6 | 104.6 / 104.4 | 104.3 / 104.6 | 105.4 / 105.2 |

So the 1-step target holds and the 5-step one does not. A member that omits the offset loses 8% / 12%, because the uncentered model had learned its background.
A user also needs a good offset. At unseen sites on seed 10, the centered model has a 1-step ratio of 0.306 with the offset of 128 episodes, 0.323 with that of 8, and 0.332 with none.
**A poor offset is worse than none:** 0.359 with another scene's, as in a site's export after a rearrangement, and 0.479 with that of one episode.

## Commands

```sh
python -m benchmarks.privacy.revisions --seed 2 --rounds 16 --output 2.npz  # also 1, 3 and 4
python -m benchmarks.privacy.share_drift 2.npz 10.npz 11.npz 12.npz
python -m benchmarks.privacy.share_drift 2.npz 22.npz --revisions $(seq 40 4 96)  # a run with --turnover 1
python -m benchmarks.privacy.second_scene 1.npz 2.npz 3.npz 4.npz --seed 10
python -m experiments.scene_clusters 1.npz 2.npz 3.npz 4.npz --seed 10
python -m benchmarks.privacy.centering_cost 10.npz 10-no-centering.npz
```
