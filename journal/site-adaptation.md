# Adapting the model at the site

## Problem

One model cannot fit cameras under which the same action moves the image in opposite directions. With 20 synthetic views, half of the deltas were refused
and the revision scored 1.2. A floor on the gates' weights, no decay, and the site's mean features as an input had all failed before.

All figures are 1-step ratios on test episodes that neither training nor early stopping saw, from `python -m benchmarks.site_models adaptation`.
"Alone" is the same adaptation from the genesis. A real site has 11 training, 2 held-out and 3 test episodes of a Unitree G1, rotated by 0° to 180°.

## What each change gains

| Mean, worst | Published | Rotation only | Tuning only | Both | Alone |
|---|---|---|---|---|---|
| 20 synthetic views | 1.187, 1.877 | 0.391, 0.450 | 0.309, 0.399 | 0.275, 0.325 | 0.307, 0.366 |
| Unseen layouts | 1.192, 1.804 | 0.413, 0.441 | 1.232, 2.069 | 0.423, 0.459 | 0.458, 0.488 |
| Real, seed 6 | 0.984, 1.088 | The same | 0.484, 0.617 | The same | 0.505, 0.663 |
| Real, seed 7 | 1.116, 1.343 | The same | 0.570, 0.843 | The same | 0.615, 0.926 |
| Real, seed 8 | 1.007, 1.134 | The same | 0.593, 0.800 | The same | 0.595, 0.790 |
| Real, seed 9 | 1.034, 1.371 | The same | 0.467, 0.800 | The same | 0.488, 0.817 |

A seed divides the same 93 episodes anew. Seeds 1 to 4 and 6 guided the design. On 1 to 4, before the last change, the mean was 0.589 against 0.583 alone, and seed 4
had 0.618 against 0.559; seed 5 had 0.519 against 0.531. So the real pool ties with the sites alone.

The rotation carries the synthetic case: it ends the refusals, and without it the public examples contradict the site's, so tuning does nothing for unseen layouts.
No real site adopted one, since joint commands have no direction in the image. There, the pool gives a rotated site about as much as the genesis does.

The map is folded into the export's float action projection. Folding it into the weights would not work for a round, whose start the audit fixes.
The first fit runs before a site's first delta, and only if its ratio is above the public one; later fits run in the background.

## Fine-tuning on few episodes

The first version ran step sizes of 1 and 4 times the default, and kept the checkpoint with the best held-out ratio. It passed on the first real split (0.616
against 0.622 alone) and failed on the next three: 0.724, 0.642 and 0.779 against 0.657, 0.630 and 0.688, with one site at 1.48. Two held-out episodes cannot rank 16 checkpoints.

Over those 20 sites, with 4 segments. Differences below about 0.02 are noise.

| Variant | Best checkpoint: mean, worst | Best running average | The same alone |
|---|---|---|---|
| Step size 1 | 0.774, 1.40 | 0.742, 1.15 | |
| Step size 4 | 0.642, 0.88 | 0.591, 0.83 | 0.601 |
| Step size 8 | 0.670, 1.50 | 0.604, 1.04 | 0.591 |
| 4, no public examples | 0.668, 0.97 | 0.612, 0.85 | |
| 4, from the mean of revision and genesis | 0.665, 0.96 | 0.619, 0.88 | |
| 4, both frames shifted by a difference of two frames | 0.671, 0.93 | 0.654, 0.90 | 0.652 |
| 4, the same Gaussian noise on both frames, 0.5 deviations | 0.630, 1.01 | 0.587, 0.81 | 0.568 |
| 6, noise of 0.25 | 0.611, 0.94 | 0.571, 0.80 | 0.571 |

So step size 4 runs first, with noise of 0.25, which alone took the full procedure from 0.610 to 0.589 and cost synthetic sites 0.008. Two further failures followed:

- The running average stalls on large logs: 0.40 against 0.30 for the latest weights, from the genesis. Both are now candidates. A fixed margin of 10% for the latest weights still cost
  the synthetic views 0.037, so it shrinks with the number of held-out episodes.
- One site's two held-out episodes scored 1.9 before and about 3 after tuning, while its test episodes went from 1.06 to 0.53. It kept the published weights. If no candidate is below 1,
  the training episodes now decide, so `tuned_ratio` can then exceed `published_ratio`.

Together these changes cost the synthetic views 0.02: the first version reached 0.255 there.

## Cost for a round

`python -m benchmarks.site_models delay --rounds 10`: a lone site on one core, with no pause between rounds, on a machine with a load of about 55 on 32 cores.
The median round took 1.84, 2.20 and 2.15 s without a tuned export, and 2.31, 2.35 and 1.88 s with one, alternately. That is within the noise, and does not exclude a cost of 10%.

Fine-tuning with the `full` preset was not measured.

## Command times

CPU seconds from `python -m benchmarks.site_models times`, for the `small` preset on a busy AMD EPYC, with empty and with filled caches:

| Logs | `evaluate` | `finetune` |
|---|---|---|
| 100 synthetic episodes | 1.1, 1.2 | 2.0, 1.9 |
| 20,000 synthetic episodes | 6.4, 1.4 | 28, 6.7 |
| 93 real episodes, 480 x 640 AV1 | 7.6, 1.3 | 102, 5.6 |
