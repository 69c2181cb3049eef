# Naming the sites where the model fails

## Problem

With 20 camera views, the published revision scored 1.2 at the sites, which is worse than predicting no change, while the pool's own
validation showed health. Only a site can measure that, and a site may lie.

## Design

| Question | Choice | Why not the alternative |
|---|---|---|
| What is a site compared with? | The same revision on the public episodes, which the site measures too | The median of the reports moves with lies, and names nobody when every site has another view. A fixed limit of 1 misses a camera rotated by 30° (0.75 against 0.52). |
| Which model is scored? | The published one, and separately with the action rotation | With the rotation alone, a camera rotated by 90° scores 0.50 and looks healthy, but `model export` gives 1.32 there. |
| Where are reports stored? | One metadata key for each site, holding its 7 newest scores and its best | A key for each revision needs deletion. In the round's report, they would be hashed, replayed and on the critical path. |
| What bounds the writes? | Only a newer revision is stored, and a token bucket limits requests | A bucket alone holds for each API worker, so it multiplies with the nodes. |
| When does the site score? | In a thread that waits while the site trains or answers | A thread of low priority that holds the interpreter's lock would stall the round. Not tried. |

A report repeats the recent scores, so a lost one, or a 404 from a node of release 0.2.0, needs no retry.

## The first rule named innocent sites

The first rule compared only the held-out ratio with the public one. It was right on synthetic sites. On real logs (93 episodes of a Unitree G1,
13 public and 16 for each of 5 sites), it named 5 of 15 sites in three homogeneous pools. Such a site holds out two episodes, and some episodes are
unusual. Over four splits and rounds 1 to 3, in one process:

| Camera | Held-out ratio, any 2 of 4 episodes | Training ratio minus public ratio |
|---|---|---|
| Upright | 0.23 to 1.54 | At most 0.18 |
| Rotated by 15° | 0.66 to 1.20 | 0.10 to 0.74 |
| 45° to 180° | 1.09 to 5.73 | At least 0.46 |

No limit on the held-out ratio separates the first row from the last. The training episodes do, because they are many. The rule now takes the lower of both
ratios, with a margin of 0.3. It is 0.15 from a ratio of 1, or if an action rotation helps, which no upright site showed; that names the synthetic camera at 30°.

The cost: a site whose small logs the pool has memorized is not named. Its held-out ratio is still listed, and `site status` says that both disagree.

## Result

`python -m benchmarks.site_models naming`: one node, five `site run` processes, the last one rotated.

| Logs | Rotation | Rounds | Named |
|---|---|---|---|
| Synthetic | None | 12 | Nobody |
| Synthetic | 30°, 90° | 3 each | That site alone, from round 1 |
| Real, 4 splits | None | 12, 12, 12, 60 | Nobody, although held-out ratios reached 1.31 |
| Real | 45°, 90°, 180° | 3 each | That site alone, from round 1 |
| Real | 15° | 3 | Nobody: 0.70 against a public 0.45 |

The margins were chosen on the same 93 episodes. No run produced the finding `worse`; only unit tests cover it.
