# Forgers that influence the draws

## Problem

Two forgers broke version 2's bounds with valid steps that have large gradients.

- Steps reuse seed trees, and a tree serves one check. The check of a true outlier came first and reserved its trees, so every 64th step of those weights was never checked.
  Negating 2% of the weights in those steps was refused in 3 of 1,000 audits, against a bound of 25.
- A step was an outlier against the mean of the whole run. 50 large steps at the end raised that mean, and a step forged × 16 fell from 298 refusals of 300 to 17.

## Reserved trees

A mask for every step and unit would end all conflicts, for about ten times the commitment's hashing. Instead, every check that a bound counts is now drawn first, from the seeds alone.

Version 2 moved a cell's one check toward its large entries, which the forger controls too. Now that check is uniform, and a large entry adds a second one with the probability
that it had before. Honest histories repeat 3% to 5% of the checks.

The case is now refused in 19 of 300 audits, against a bound of 7.6. The forgers with few false gradients rose from 110 and 146 to 131 and 153 on `small`.

## Hidden outliers

Refusals of 300 on `small`. The decoys are the last 50 steps.

| Rule | Noise in an early step | × 16 with decoys | Noise with decoys | Honest `full` with further draws |
|---|---|---|---|---|
| Version 2 | 300 | 17 | | 3 of 12 |
| 5 times the lesser of the mean and the next 15 steps' median, with twice the mean during the warm-up; equal shares | 110 | 63 | 20 | |
| The same without the warm-up's exception, and 10 further draws for steps above that median | 299 | 291 | 44 | 5 of 16 |
| **3.25 times that median or 7 times the mean; the further draws by remaining steps** | 299 | 296 | 298 | 0 of 16 |

We expected the median alone to do. But the limit at the mean, which keeps a long burst of forged steps an outlier, made all 50 decoys outliers, and they took the draws. Honest steps
reach 2.7 times the median and the noise 3.8, so the threshold could fall. That also raised "tensor × 4" from 217 to 298. We have not measured how often real logs have spikes.

## What remains

31 separate decoy spikes still dilute the draws, to 172 refusals. Draws in proportion to the spikes would let a site's data decide the size of its answers, so the bound takes the share as its
argument. Large valid steps right after the forged one hide it entirely, 20 of 300, and by themselves move the delta several times as far as the forgery does.

## The simulator's verdict

`coframe simulate` called every accepted forger a violation, although `chosen_columns` may pass 2.6% of its audits. It now computes the probability of that many passes under the bound, and
reports one below 0.001: 7 of 60. Forgers of most weights may still never pass.
