# Training on real logs

## Sampling from terabytes

A round uses 32,000 transitions. Decoding and resizing 640 x 480 AV1 ran at 240 to 300 frames/s on one core, so fresh
transitions would cost about two minutes a round, against 0.12 s of `small` training.

| Option | Cost in a round | Why not |
|---|---|---|
| Convert all logs to features once | None | Days of decoding for terabytes, a second copy on disk, and again for each new stem. Not built. |
| Decode the round's sample | About 120 s (calculated) | Small logs come from the cache and large ones never do, so time grows with the logs. Not built. |
| **A bounded cache of random clips, refilled between rounds** | 5 to 7 s in the first round, then no decoding | The first round sees only about 1,536 distinct transitions, and a sample depends on the cache as well as the seed. |

Rounds are 15 minutes apart, so the refill normally ends long before the next one. The first version stopped the refill
thread before each sample, and so waited for up to one clip (0.2 s). It now copies the cache's index instead. The thread
runs at normal priority: it takes the GIL, so a low priority could stall the event loop on a busy machine.

The refill first ran during training too. Two `site run` processes then took part in the same 25 back-to-back rounds, one
with the six episodes and one with ten linked copies of them (one run each, on a busy host):

| Refill | Median time from "training" to "delta saved", 1x and 10x | Peak RSS, 1x and 10x |
|---|---|---|
| During training | 0.81 s, 1.11 s (+37%) | 248 MB, 284 MB (+14%) |
| **Suspended at the next frame while the site trains** | 0.74 s, 0.76 s (+4%) | 253 MB, 285 MB (+13%) |

An MCAP index could have come from the summary's message counts alone, but a pause in a recording would then count as a
transition. The reader reads the message indexes, which needs no decompression, and keeps every 64th time stamp.

## The stem

The warehouse stem is a random projection of single frames. On the six real episodes (30 frames/s) it was useless: after
8 rounds the held-out 1-step ratio was 2.22, 1.26 and 0.99 on three splits, no better than copying the last latent.
Consecutive frames differ by 1.3% of the pixel variance, against 29% in the warehouse, so there is little to predict.

`benchmarks/model/real_logs.py LOGS --local-steps 500 --variants ...` uses two public episodes, three sites of one episode and
one held-out episode. Each cell is the 1-step / 5-step ratio after 10 rounds, one seed:

| Variant | Split 1 | Split 2 | Split 3 |
|---|---|---|---|
| Genesis of the default | 2.17 / 3.04 | 0.82 / 2.60 | 0.55 / 1.26 |
| **Default:** automatic stride (9, 13, 10), 9 to 15 components, action RMS 0.25 | 1.21 / 0.96 | 0.69 / 0.70 | 0.43 / 0.60 |
| Stride 1 | 2.25 / 2.59 | 0.93 / 0.97 | 0.90 / 0.73 |
| Stride 4 | 0.99 / 0.66 | 0.44 / 0.61 | 0.78 / 0.61 |
| Stride 20 | 0.75 / 0.82 | 0.84 / 0.44 | 0.77 / 0.77 |
| 256 components | 1.22 / 0.95 | 0.96 / 0.82 | 0.45 / 0.57 |
| 32 components | 1.15 / 0.86 | 0.86 / 0.64 | 0.47 / 0.58 |
| Action RMS 1 | 0.71 / 1.01 | 1.26 / 0.80 | 0.48 / 0.77 |
| Action RMS 0.1 | 0.99 / 0.79 | 0.86 / 0.63 | 0.45 / 0.58 |
| Default, 100 local steps | 0.94 / 0.91 | 1.04 / 0.62 | 0.67 / 0.50 |

Only the stride has a clear effect, and any stride from 4 to 20 serves. The other differences are smaller than those
between splits, so six episodes cannot rank them. The stride is chosen from the pixels and not from a frame rate, because
HDF5 logs have none; on warehouse logs the rule gives 1. There the fitted stem is as good as the random one: 0.42 / 0.52
against 0.43 / 0.48 after 8,000 steps.

The 5-step ratio falls on every split. The 1-step ratio does not: with 100 local steps it rises on two of the three. With
500 steps a site repeats each of its 260 transitions 120 times, and the regression check skipped 1, 7 and 7 of the 10
rounds; with 100 steps it skipped none. With episodes 30 and 31 as the public data, `pool init` refuses 500 steps.

A wrong guess: the validation set is the last quarter of the public windows, here half of one episode, so interleaving
the windows looked more representative. It made things worse, with 7 to 10 of 10 rounds skipped. Overlapping windows put
the same frames in pre-training and validation, so the genesis scored better than any honest revision could.

## Planning

The example first measured only closed-loop control, and success fell with training: 85.5% at the genesis and about 80%
at revision 32. Feedback corrects prediction errors, so that task says little about them. A likely cause of the decline,
not tested, is that training spreads the latent over more dimensions, which makes the distance to a far goal less
informative. The example now also reports the open loop, which rises from 47% to 68%.

Run again on the release's code, twice with the same result, revision 32 reaches 66% in the open loop and only 72% in the
closed loop. The genesis scores as before, so the difference comes from the rounds; which change caused it was not traced.

## Format assumptions

| Assumption | Checked against |
|---|---|
| LeRobot v3 path templates; a frame's video time is `from_timestamp` + `timestamp` | Public copies of `LeRobotDataset._query_videos`, and `info.json` files of v3.0 data sets |
| ALOHA stores zero-padded `cv2.imencode` rows, and `cv2.imdecode` restores the recorded channel order | Public forks of its recording and replay scripts |
| robomimic's `data/demo_N/actions` | robomimic.github.io/docs/datasets/robosuite.html |
| MCAP message index layout, time ranges and chunk CRCs | The source of the `mcap` 1.7 package |

Only LeRobot v2.1 was tried on real files. The tests write the other formats with h5py, pyarrow, av and mcap.

## The manual's example under format version 3

The three-site example of [the site page](../docs/site.md#example-three-sites-on-one-machine) gives these ratios on the held-out episode at revision 10.

| Program | 1-step | 5-step |
|---|---|---|
| Release 0.2.0, one run | 0.537 | 0.342 |
| Release 0.3.0 with `format_version = 2`, one run | 0.426 | 0.311 |
| Release 0.3.0, three runs | 0.432, 0.438, 0.447 | 0.401, 0.418, 0.413 |

Version 3's 5-step ratio is worse here. [Small pools](small-pools.md) has the cause and the fix.
