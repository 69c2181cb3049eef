# Fewer rounds and fewer bytes

## Problem

Version 2 needed 32 rounds to reach a ratio of 0.369, and a `full` site downloaded 10.6 MB and uploaded a payload of 6.2 MB in each. On separate
machines the links were the limit of a round. Ratios are 1-step / 5-step, on one seed unless stated.

## Outer momentum

Each update adds half of the previous one. The record names that blob, so replay needs no other state.

| Pool | Without | With |
|---|---|---|
| 20 sites, three seeds: revision 32 of version 2, against revision 22 | 0.369 / 0.332, 0.364 / 0.336, 0.373 / 0.344 | 0.361 / 0.329, 0.357 / 0.329, 0.368 / 0.340 |
| 12 sites with real logs, 24 rounds; the first is version 2 | 0.419 / 0.314 | 0.409 / 0.299 |
| `full`, 8 sites, 7 rounds | 0.302 / 0.297 | 0.295 / 0.294 |

**A constant momentum harmed small pools.** Three real sites ended at 0.513 instead of 0.445. Four `full` sites reached only 0.439 / 0.456 in round 3
and were reverted, against 0.391 / 0.362 in version 2. In a direction that local training corrects completely, a rate of 1 leaves no error, and a
momentum of 1/2 makes it decay by only 0.71 a round. So the momentum now rises from 0 together with the rate's limit: with the total weight, and over
the first four revisions. That cost the pools of 20 sites nothing at revision 22 (0.365, 0.356 and 0.371, against 0.364, 0.357 and 0.373).
`full` still oscillates a little: its round 8 was 0.297 / 0.306.

## The update

A step of the RMS of 16,384 weights, Huffman-coded, makes a `full` update 5.5 to 5.8 MB. We first used it for every model. **On `small` it cost a pool of four
sites 0.007 in round 1**, which we had attributed to noise, to save 35 kB. Small models now use a quarter of the RMS. Four `full` sites reach
0.365 / 0.349 in five rounds, against 0.361 / 0.346 with version 2's 4 bits and its recipe.

The blob is a sequence of chunks with their own codes, so that each node encodes its stripe and a site applies a chunk while the next arrives.

| Encoding a whole `full` update on 8 threads | CPU ms | Wall ms |
|---|---|---|
| The code built in Python, with short native calls | 186 | 118 |
| One native call for four chunks | 68 | 30 |

The short calls mostly waited for the GIL. Applying fell from 38 to 15 ms for the same reason.

## The upload

`full`, 8 sites, 8 rounds, with plain rounding and gates that were calibrated with the same step. The gain is the gates' first-order measurement,
which noise does not change and a bias does.

| Step of the large layers, in norms | Payload | Round 7 | Round 8 | Mean gain in rounds 1 to 3 |
|---|---|---|---|---|
| 2.5 | about 6.2 MB | 0.295 / 0.294 | 0.297 / 0.306 | 3,589, 1,980, 1,229 |
| **5** | 3.6 to 4.1 MB | 0.301 / 0.300 | 0.297 / 0.304 | 3,596, 1,932, 1,190 |
| 6.75 | 3.5 to 3.9 MB | 0.308 / 0.302 | | 3,455, 1,874, 1,103 |

At 6.75, small values round to zero too often, so the norm and the gain fall; more sites would not repair that. At 5 the loss of up to 2% is mostly noise,
which should fall with the number of sites. It is therefore the default from 100 sites on, although we could not afford to train 100 `full` sites.
The audit's answers grow by 28 kB, because the submitted delta predicts the weight strips less well.

Subtractive dither would allow a coarser step without bias (`experiments/dithered_upload.py`). With four times the step, 100 `small` sites sent 1.5 bits a weight in
place of 3.2, and reached 0.398 / 0.362 against 0.396 / 0.358 in ten rounds. But the gates lost: a zero delta's mean weight rose from 64 to 93, while the honest
one fell from 236 to 218. It would also change the audit's rounding check, so we did not adopt it.

## The gates' cost

The target was 0.08 core-seconds for a `full` delta on a node, with AVX2 too. **We missed it, and version 3 is no cheaper than version 2.** The 80 further probes
cost 4 ms with AVX-512 and 16 ms with AVX2, which is about what the changes below saved. All of them keep every bit. One thread on a loaded Zen 5 host:

| Change | Before | After |
|---|---|---|
| Huffman decoding: the four streams alternate for each lookup, with bounds checked once for many | 7.5 ms | 5.4 ms |
| The sum: a 32-bit fixed-point factor, after a check that it is exact for all 256 codes | 7.0 ms | 5.4 ms |
| Folding, rounding and clamping in one native pass | 6.7 ms | 5.5 ms |
| The norm and the growth in 32-bit lanes (dropped) | 5.9 ms | 6.2 to 7.6 ms |

The whole evaluation takes 57 to 66 ms there, 85 ms beside five others, and 130 to 200 ms with AVX2. Its 4.3 G multiply-adds alone need 20 ms at the
peak of AVX-512, and it moves about 600 MB. What is left without weaker gates is to take the growth's dot product inside the validation pass, which
reads the same 82 MB, and to add several deltas in one pass over the sum. We estimate 5 ms for each. A delta also takes the GIL a few hundred times, so six threads
used only 1.5 to 2.9 cores of a host on which six hashing threads used 4.5.
