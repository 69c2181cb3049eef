# Scenes as connected components

## Problem

A site projected out each direction whose variance was 250 times its change. That ratio is proportional to a scene's share, so [a scene below 15% stayed](centering-recovery.md#a-rare-second-scene), and the revisions showed 8 of 30 floor plans.
The rule had to hold for any number of scenes of any share, on a sample of logs that are indexed lazily and replaced over time.

## Options

| Option | Result | Verdict |
|---|---|---|
| Center each episode or clip | Not run. The mean of nine frames contains the robot and the target, and a controller has no finished episode. | No |
| Keep only the directions in which something moves | The motion spans all 256 features, and a shelf overlaps it. | No |
| A lower threshold, with changes reweighted toward their enclosing ellipsoid | One scene's largest ratio falls from 117 to 48, but a scene of 3% has only 57. | Still depends on the share |
| The same in the 32 directions that change least | 4.3 for one scene, 20 for one of 3%, 5.1 for one of 0.1%; the seventh direction of eight scenes has 4.2. | A projection cannot remove more scenes than it has directions |
| Alternating discriminants (`experiments/scene_clusters.py`) | Made one or two splits among eight scenes | Incomplete |
| Single linkage (`experiments/scene_linkage.py`) | Missed 4 of 6 scenes that differ in one shelf, found 50 of 100, and cut six real episodes into 4 to 7 pieces | No |
| **Components of the graph of transitions** | Below | Chosen |

**We found no construction without clustering.** A box that stands still for an episode and a shelf are both static. They differ only in that some transition moves the box. The graph uses exactly that: no transition leads from one scene to another.

## The rule

1. Take the quarter of the directions that change least. Unusual changes gain weight first, or a box's position would count as static: that cut the cells of one scene from over 1,024 to 84, and its components from 61 to 1.
2. Cover the frames with at most 1,024 cells, each centered on the point farthest from the earlier centers. So the rarest scene gets the first cell, not the last.
3. Join the cells that a transition connects, and give each component the mean of the largest.
4. Regress out each scene's exposure, if it stands out.

It reads only the round's examples, so it has no state, and its memory is that of the sample. It takes about 1 s for 32,000 examples of 256 features, and 3 s for 1,024 features, on one core.
Scores and exports do not take this step, and keep the site's mean.

| Logs, 32,000 examples | Components | Examples in another scene's component |
|---|---|---|
| One scene, three seeds | 1 | |
| A second scene of 3%, or of one episode in 4,000; three seeds | 2 | 0 |
| One shelf moved in 5% of the episodes, six seeds | 2 | 0 |
| 8 or 16 equal scenes | 8; 16 or 17 | 0 |
| 100 | 95 | 5% |
| 300 or 500 | One group | See below |
| Six episodes of a Unitree G1, with three different stems | 3: episodes 28 to 31, 59, and 82 | No episode is split |

Scenes below 1/256 are centered as one group if they exceed 1/16 together. Otherwise logs in which every episode has its own arrangement would be centered by episode.

**What failed on the way.** A slow or idle robot left the graph in pieces, with up to 56% of one scene's examples outside its main component. Cells that are wider than a step, and small components, are now also joined to their neighbors,
and transitions without a change are not fitted: at most 4 examples remain outside. One cut between two scenes tilted the static directions away from their difference, so the 1/512 most unusual changes are not fitted.
With 2,048 examples, half of one scene lay outside, so the minimum is 4,096. The shortest default round has 6,400.

## Recovery, adapted to the rule

`benchmarks/privacy/second_scene.py`: `small`, 12 revisions, five targets among 20 sites, two shadow pools. It now also searches for single floor plans, and prints each true direction's score, which needs no search. The author of the rule wrote these cases, to fall into its exceptions.

| The targets' logs | Seed | Scores | Floor plans of the targets | Other warehouses |
|---|---|---|---|---|
| A second scene of 5%, without the rule | 41 | 12.3 to 16.0 | 5 of 10 | 0.3% |
| **With it** | 41, 42, 43 | −1.3 to 1.9 | **0 of 30** | 0.6% |
| Five scenes, of 57.5% down to 0.5% | 43 | −1.3 to 1.0 | 0 of 25 | 0% |
| One of 2%, and 19 of 0.35% that are centered as a group | 42 | −1.8 to 0.3, of the 2% | 1 of 105 | 1.0% |
| **One scene, exposure from 50% to 100%, before step 4** | 41 | 5.2 to 11.6 | **3 of 5** | 0.3% |
| With step 4 | 44 | −2.1 to −0.3 | 0 of 5 | 0.7% |
| Exposure from 87%, which step 4 leaves | 45 | −0.5 to 0.0 | 0 of 5 | 0.7% |

The first five rows ran before step 4 existed. Seed 41 ends at 0.3616 / 0.3293 with the rule, and at 0.3620 / 0.3298 without.

**The exposure was a second leak,** which the earlier entry had scored at 3 and not searched. It has no gap, so clustering cannot see it, but its direction is known: the scene's own background.
A filter of least variance in all features canceled the exposure itself, because clipping bends that direction. A plain product in the static directions read the boxes, and fired on slow robots.
The least variance with a ridge separates well: one scene has 1.0 to 1.2 times the median variance, real episodes at most 1.4, and an exposure from 80% has 3.

## Real logs

`benchmarks/privacy/real_scenes.py`: three trial sites share three episodes of three scenes. Held-out ratios of rounds 9 to 16, two seeds, with the offset that an export takes.

| Centered by | Split 1 | Split 2 | Split 3 |
|---|---|---|---|
| Site | 0.59 / 0.46 | 0.53 / 0.34 | 0.27 / 0.21 |
| Scene | 0.61 / 0.41 | 0.60 / 0.42 | 0.27 / 0.26 |

The mean is 0.03 / 0.03 worse, where such pools vary by 0.1 between seeds. So a cost is neither shown nor excluded. The held-out scene's own offset was no better than the site's (0.52 / 0.36 against 0.49 / 0.36), so exports are unchanged.

## What remains

- With 64 features no direction is free of motion, and a second scene of 3% was not found. Both presets and fitted stems have 256.
- A change that the logs show step by step, such as a shelf that is carried past the camera slowly and often, connects its two scenes. Light that varies by color or by position is not removed. Neither was attacked, nor were real images.
- `site/scene_differences.py` went from 46 lines to 164.
