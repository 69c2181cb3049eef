# Centering each site's frames

## Problem

With [steady shares](steady-shares.md), a member still [read 46 of 60 floor plans](steady-shares-recovery.md) from the published first layer. The encoder learns to ignore each site's static background, under any rule that averages deltas.
The target was at most 5% of 20 sites' floor plans from 96 revisions, with 98% of the learning.

## Options

The first three rows are from that entry: 12 rounds, with the improvement at 1 / 5 steps on *unchanged* frames of unseen warehouses.

| Option | Floor plans | Kept | Verdict |
|---|---|---|---|
| Submit no change of the first layer | 1 of 60 | 54% / 40% | Too costly |
| Swap in a random public background for each episode | 1 of 60 | 89% / 89% | Too costly |
| Train on centered frames, and use the model on unchanged ones | 1 of 60 | 97% / 90% | Misses 98% |
| **Train on centered frames, and use the model on centered ones** | **0 of 60** | **110% / 110%** | Chosen |
| Subtract each episode's mean | | | Not run. The mean of nine frames contains the target, and a controller has no finished episode. |
| Pre-train the genesis on centered frames | | | Not run. An upgraded pool has none, and the chosen rule does not need one. |

**Our wrong guess was that centering costs learning.** The earlier figure scored the model on frames that no site would give it. A site knows its own mean, so the background is noise that it can remove.

## The rule

The offset is the public mean less the site's, so the features keep the distribution of the public episodes. Therefore the stem, the assets, the probes, the genesis, the calibration and the audit are unchanged, also in an upgraded pool.

- **Training** takes the offset of the round's own examples. No stored file decides what a delta discloses.
- **Scores, votes and exports** take a stored offset, which stays until its squared error exceeds 1/64 of the frames' variance. A new offset in every round would restart the vote's history each time.
  At first the round's examples also gave the stored offset. In a test whose rounds have 256 examples, the export's ratio was then sometimes 0.267 in place of 0.235, so it now comes from the buffer.
- **Exports** fold it into the encoder's first bias and the decoder's last. The stem's bias would have been simpler, but `compute_features` promises the same features in all revisions.
  A folded export omits the clip after the offset.
- **The state keeps its values.** An action can be an absolute joint target, whose difference from the state predicts the motion. We reasoned so, and did not run the alternative.
- **The withheld episodes** are centered as one site. Otherwise recordings of a scene that no longer reaches any delta would choose the best revision.
- Revisions before format version 5 are scored and exported unchanged, since they learned their sites' backgrounds.

## Results

`small`, 20 sites, 5% absent, 96 rounds. Only seed 1 was used to choose. The eight methods' decoder was fitted again, on centered deltas. The first-layer method had centered shadow pools, but was otherwise not adapted.
Each unseen warehouse gets the offset of 128 other episodes. The genesis has 0.548 / 0.459 on unchanged frames, and 0.521 / 0.424 on centered ones.

| Seeds 10, 11, 12 | First layer | Eight methods | Ratios of rounds 89 to 96 | Improvement from 0.548, against the first row |
|---|---|---|---|---|
| Without centering | 15, 16, 15 | 0, 0, 1 | 0.320 / 0.309, 0.324 / 0.308, 0.321 / 0.309 | |
| **Centered** | **0, 0, 0** (others 0.2%) | **0, 1, 0** (others 1.2%) | 0.299 / 0.293, 0.299 / 0.293, 0.297 / 0.294 | 109%, 111%, 111% |
| The same models on unchanged frames | | | 0.328 / 0.319, 0.327 / 0.318, 0.324 / 0.319 | 97%, 99%, 98% |

The gain comes from centering at use. Measured from the centered genesis, the improvement is 97% to 99% of the first row's. [Scored on centered frames too](centering-recovery.md#is-98-of-the-learning-kept), the first row's models gain as much.

**Real logs.** Three sites with one episode of a Unitree G1 each, one seed, the mean held-out 1-step ratio of rounds 16 to 20 in three splits. The held-out episode gets the offset of one site's episode.
In the second row, each site and the held-out episode also have their own static pattern of 15 levels.

| Sites | Without centering | Centered | Centered, used on unchanged frames |
|---|---|---|---|
| One scene | 0.50, 0.75, 0.47 | 0.51, 0.56, 0.52 | 0.54, 0.75, 0.52 |
| A pattern each | 0.58, 0.79, 0.52 | 0.51, 0.56, 0.52 | 0.53, 0.82, 0.54 |

Such pools vary by 0.1 between seeds. On 12 splits of one scene and 24 rounds, with the offset of the three sites' episodes, centering changed the ratios by +0.007 ± 0.023 / −0.028 ± 0.038.

**The other rules with centered sites,** scored on centered frames:

| Run | Result | Without centering |
|---|---|---|
| 30% absent, seed 13: the eight methods | 1 of 20 (others 2.7%; mean best AUC 0.900 against 0.871) | 3 of 20, another seed |
| Three sites leave and three join, seed 14 | 0 of 20 (others 1.3%) | 1 of 20, another seed |
| Cameras turn by 30°, with stale withheld episodes: the share of the gain with fresh ones. Seed 11 after 960 rounds, seeds 12 and 13 after 64. | 99%, 99%, 99% | 99%, 98%, 99% |
| New backdrops after 960 rounds: the 1-step ratio at once, and after 16 rounds | 0.297, 0.285 | 0.623, 0.399 |
| 6 of 20 hostile, seeds 7 to 9: two known attacks; the adapted one | 97% to 99%; 89%, 90%, 90% | 97% to 100%; 88%, 89%, 90% |
| 30 of 100: one known attack; the adapted one | 97% to 99%; 87%, 92%, 92% | 97% to 98%; 85%, 89%, 90% |
| Relative weight of a site with twice the contrast, twice the speed, or 256 transitions, against version 4 | 128%, 117%, 94% | 91%, 100%, 96% |
| The same with half the contrast | **76%** | 123% |

The hostile sites' own episodes were centered too, but their settings were not tuned again. The site with half the contrast misses the target of 85%. In the run that we examined, its deltas raise the validation ratios and have no gain
from round 2 on, so the gates work as designed. It needs a gain in the site's input transform. The stored results of the other attacks had an uncentered control, so we deleted them; [reputation.md](reputation.md) has their figures.

## Steady shares stay

We hoped to delete them: they carry state between rounds, add work after the close, and cost learning under turnover. On seed 1:

| Centered | Eight methods | Others | Centered ratios |
|---|---|---|---|
| Without steady shares | **12 of 20** | 4.3% | 0.289 / 0.278 |
| With them | 0 of 20 | 2.0% | 0.288 / 0.279 |

A centered delta still shows its floor plan, because shelves block the robot. Ridge regression on 180 deltas, cross-validated over 200 warehouses:

| Frames | Median AUC | Above 0.95 |
|---|---|---|
| Unchanged | 0.983 | 94% |
| Centered | 0.970 | 81% |
| Centered, with invisible shelves | 0.970 | 80% |
| Centered, with visible shelves that the robot passes through | 0.779 | 0% |

So centering removes what the camera sees of the shelves completely. The rest is where the robot goes and stops, which is what the model is meant to learn. No transform of the frames can remove it, so we tried no simpler substitute.

## Logs of several scenes

Centering leaves the differences between a site's scenes, as after a rearrangement of its shelves. In pools of 12 rounds, five of 20 sites had two warehouses each.

**We first concluded that nothing showed.** The first-layer method recovered none of 30 floor plans, nor did a search for differences of two. But the reconstruction term makes the *decoder* learn that difference.
A benchmark, since merged into `benchmarks/privacy/second_scene.py`, scores each true difference under the projector of the decoder's last layer, in standard deviations of other pairs of warehouses. A crude search on it recovered 2 of 20 floor plans.

A background varies between episodes and not within a step. So the site solved (now `experiments/scene_projection.py`) the generalized eigenproblem of its frames' covariance and that of their changes, and removes each direction with a ratio above 250 from its training examples.

| Seeds 1 and 2 | Scores of the five sites | Held-out ratios, seed 1 |
|---|---|---|
| Centered only | 7.6, 10.7, 7.1, 6.2, 9.5; 10.1, 10.3, 6.1, 2.9, 5.8 | 0.357 / 0.323 |
| With the projection* | −1.0, −0.9, −0.9, −0.9, 0.0; 1.3, −1.2, −1.2, −1.9, −3.3 | 0.355 / 0.323 |

\* Seed 1 ran a prototype that fitted it once, to all episodes.

| Logs | Ratios of the leading directions |
|---|---|
| One warehouse, 60 sites; the boxes move rarely | 76 to 182 |
| Six episodes of a Unitree G1 | 38 |
| Two warehouses | 382 to 682 |
| Three | 335 to 536, and 231 to 288 |
| Eight | 181 to 262, and less |

So one scene is never changed, and the results above hold. **From three scenes on, the weaker differences stay below the threshold**, since they cannot be told from objects. The threshold rises for a slow or idle robot, and a sample
of fewer than 8,192 distinct transitions is left alone. It costs 0.06 s a round, or 0.14 s if it applies. Scores and exports do not take this step, because a model tolerates a background that it was not trained on.
No real logs of several scenes were available. A stem that is fitted to real logs keeps only their leading components, in which a background may not be separable from motion.

## What remains

- The predictor learns the mean of the sites' collisions, and a rare second scene is not removed. [Adapted methods](centering-recovery.md) read both.
- `full` and real images were not attacked. The cost of turnover in learning was not measured again.
