# Small pools, and changes of the recipe

## Problem

Three observations said that small pools learn worse under format version 3 than under version 2. They had different causes. Ratios are 1-step / 5-step on
held-out episodes, and ± is one standard error. Pools ran in one process, without audits, unless stated.

| Observation | Cause |
|---|---|
| The manual's example had a 5-step ratio of 0.41 against 0.31 to 0.34 | The withheld episodes reverted honest results. Fixed. |
| A test of four synthetic sites had been given eight times the data | None today. Its gain is 0.0264 against 0.0265 in release 0.2.0 (12 seeds, standard deviation 0.0009), so it has its 2,048 transitions again. The 2-bit update had cost `small` 0.007 at that time. |
| Four `full` sites were slightly worse | The 2-bit update and the warm-up, about half each. Not fixed. |

## Trial pools on real logs

One example cannot rank rules, so we drew eight splits from 93 episodes of a Unitree G1: two public episodes, three sites of one episode, and three held out.
Each cell is the paired difference from version 2, whose means are 1.060 / 0.733 and 0.805 / 0.557. The rows before the last ran on the rules as they stood before
[the coalition penalties](coalition-penalties.md).

| Version 3 with | 100 steps, 10 rounds, 16 runs | Reverts (version 2: 14) | 500 steps, 20 rounds, 8 runs |
|---|---|---|---|
| No change | +0.09 ± 0.06 / **+0.23 ± 0.07** | 53 | |
| No withheld episodes | +0.02 ± 0.03 / +0.04 ± 0.04 | 18 | |
| Neither those nor the warm-up | +0.04 ± 0.03 / +0.06 ± 0.02 | 18 | |
| The middle half withheld | 0.00 ± 0.05 / +0.11 ± 0.05 | 35 | +0.09 ± 0.06 / +0.09 ± 0.05 |
| The standard error of independent windows | 0.00 ± 0.05 / +0.05 ± 0.06 | 9 | |
| The middle half, and a standard error from 8 contiguous blocks | −0.01 ± 0.04 / −0.03 ± 0.04 | 4 | |
| **The middle half, and independent windows** | −0.03 ± 0.04 / −0.02 ± 0.04 | 8 | +0.01 ± 0.08 / +0.03 ± 0.04 |
| The same on the final rules | −0.02 ± 0.04 / −0.01 ± 0.05 | 9 | |

Two faults added up. With two public episodes, the second quarter is the rest of the recording that pre-trained the genesis, so early revisions score too well on it.
And the result's 2,048 rows were drawn from about 130 windows, of which every 12 consecutive ones are nearly equal. The standard error treated the rows as
independent, and was about 13 times too small. It now counts at most the windows divided by the stride. Synthetic pools have more windows than rows, and keep every bit.

Blocks scored as well, but harm that is confined to one of eight blocks would never be significant, at any size.

Our wrong guesses were the warm-up and a smaller pre-training set, which is the same quarter in both versions. The contraction gate changed no figure of the example, and
three sites use no momentum.

On the example itself, ten seeds end at 0.432 / 0.340, against 0.453 / 0.340 in version 2. With real processes, `--seed` 1 to 3 give 0.482 / 0.381, 0.388 / 0.318 and
0.452 / 0.303, against 0.480 / 0.347, 0.414 / 0.329 and 0.463 / 0.342 in release 0.2.0. So the default seed is still worse at 5 steps.

### What it costs

A check that is honest about one withheld episode notices less. These are the last 1-step ratios after 90 rounds on the three splits of `benchmarks/model/real_logs.py`, and
the row of 0.2.0 is from its manual.

| Rules | Split 1 | Split 2 | Split 3 | Mean |
|---|---|---|---|---|
| Release 0.2.0 | 0.452, 0.560, 0.573 | 0.559, 1.325, 0.923 | 0.504, 0.407, 0.401 | 0.634 |
| Version 3 before | 0.434, 0.567, 0.531 | 0.532, 0.771, 0.929 | 0.515, 0.385, 0.370 | 0.559 |
| Now | 0.445, 0.590, 0.489 | 0.519, 0.798, 0.628 | **0.521, 0.500, 0.560** | 0.561 |

When a fourth site trains on the public validation set for five rounds of split 1, revision 45 scores 0.66 ± 0.05, against 0.60 ± 0.04 before. The means of the last 20 rounds are
0.62 / 0.41 against 0.60 / 0.44. Three seeds cannot separate those.

### With more data

Split 2 kept its public and held-out episodes, and the sites got the other 90. Those have 30,508 transitions, so even they stay below the default minimum of 32,000. Three seeds of 40 rounds:

| Sites | Last revision | Lowest | Largest rise above an earlier revision |
|---|---|---|---|
| Three of 30 episodes each | 0.125, 0.127, 0.134 | 0.120, 0.117, 0.133 | 0.017 |
| Three that all hold the 90 | 0.099, 0.112, 0.098 | 0.097, 0.107, 0.095 | 0.015 |

No round was halved, reverted or skipped. With the fourth site above, the first pool ends at 0.131 in place of 0.129.

### No rule for tiny sites

A smaller weight changes nothing if all sites are tiny, and the audit fixes the number of steps. A site may choose its inputs, so we tried two augmentations.

| Augmentation | Split 2 after 30 rounds (without: 0.665 / 0.378) | The eight splits with 500 steps, against version 2 |
|---|---|---|
| Linear mixtures of two transitions | 0.802 / 0.292 | |
| Noise on the action, and one offset on both frames: 0.2 of the difference of two other examples | **0.439 / 0.361** | +0.07 ± 0.10 / **+0.25 ± 0.05** |

The noise cures split 2, and harms the 5-step ratio nearly everywhere else, so we built neither.

## Four `full` sites

Sites of 8,192 transitions, one genesis. Over three seeds, revision 5 is behind release 0.2.0 by 0.004, 0.004 and 0.005 at 1 step, and by 0.003, 0.003 and 0.004 at 5. That is 1.6% of the
improvement, or a third of a round.

| Seed 1 | Revision 1 | Revision 2 |
|---|---|---|
| Release 0.2.0 | 0.484 / 0.397 | 0.415 / 0.370 |
| Version 3 | 0.493 / 0.408 | 0.423 / 0.378 |
| With a 4-bit update | 0.487 / 0.400 | 0.419 / 0.373 |
| With steps that restore the reach lost to the warm-up (`experiments/warmup_reach.patch`) | 0.492 / 0.407 | 0.420 / 0.374 |

The first would double the download. The second raises the peak step above `step_size`, which the privacy measurements and a site's `max_step_size` assume as its bound. We kept both as they are.

## The coarser upload with 100 `full` sites

`python -m benchmarks.learning.rounding` rounds the same deltas with both steps, for one round from a base of 0.3896 / 0.3601. All were accepted, with equal mean weights to within 1 of 256.

| Sites | Step 2.5 | Step 5 |
|---|---|---|
| 8 | 0.3620 / 0.3379 | 0.3624 / 0.3388 |
| 32 | 0.3628 / 0.3373 | 0.3633 / 0.3383 |
| 100 | 0.3624 / 0.3369 | 0.3634 / 0.3383 |

We had expected the loss to fall with the number of sites, and it does not. The likely cause is the clip: rounding noise makes a delta 4.7% longer, and both pools had the clip norm of step 2.5, as
after `pool upgrade`. Four of five coarse deltas were clipped, against two. `pool init` and `pool configure` calibrate with the step in use; we did not repeat the run with such gates.

The clip explained only the 1-step loss. [The rounding step of large pools](upload-rounding.md) has the other cause, and the benchmark's current form.

## A change of the recipe

`pool configure` kept the gates of the first recipe. Eight sites, six rounds, one seed:

| Steps | Gates calibrated for 100 steps | For 500 |
|---|---|---|
| 500 | **0.482 / 0.411**, with a mean clip of 0.42 | 0.451 / 0.395 |
| 100 | 0.515 / 0.421 | **0.523** / 0.420 |

The command now calibrates from the genesis, so a synthetic pool of the default seed gets exactly the gates of a new pool. Starting from the head would let earlier submissions influence the limits.
With real logs, the simulated sites train on the withheld episodes, or on half of the public ones if there are none.

A saved file repeats every old limit, so only a value that differs from the pool's overrides the calibration. The first round after a change still clips to the last round's median norm.
