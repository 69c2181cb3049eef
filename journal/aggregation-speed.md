# Cost of the gates, the partial sum and the update

## Problem

The coordinator has 1 core-second for each 80 MB delta and 2 GB for each node, and at most 2 s from the last verdict to the published
revision. Every site then downloads the result, some at 10 Mbit/s. Times here are for `full`, on one core of a loaded machine, so they vary
by up to a factor of 2; `python -m benchmarks.rounds.aggregation_cost` gives the current ones, and `inference-speed.md` has the later work on
the products, the memory and the publication.

## Bytes that a site downloads

We define the revision as the base weights plus a quantized update, so the quantized form is exact and is all that a site needs.
Each block of 256 weights has an integer scale. Held-out ratios after 16 rounds, 14 sites:

| Bits per weight | Update for `full` | 1-step | 5-step |
|---|---|---|---|
| 16 | 40.9 MB | 0.3463 | 0.4289 |
| 8 | 20.6 MB | 0.3463 | 0.4288 |
| 6 | 15.5 MB | 0.3460 | 0.4287 |
| 5 | 13.0 MB | 0.3461 | 0.4284 |
| **4** | **10.5 MB** | 0.3468 | 0.4297 |
| 3 | 7.9 MB | 0.3474 | 0.4301 |
| 2 | 5.4 MB | 0.4091 | 0.4907 |

We expected to need 8 bits. The mean of a few noisy deltas is mostly noise itself, and the next round repairs the rounding. We chose 4
over 3 to stay two steps from the collapse at 2. The blob has no header, so a site applies each piece as it arrives.

The first codec moved each code through a scratch array: applying an update took 22 ms of arithmetic alone. Vector shifts of eight lanes took
that to 9 ms, which is below the time to read the weights.

## The partial sum

| Option | Memory | Bytes that a node exports |
|---|---|---|
| int64 sum of weight × delta, as designed | 162 MB | 162 MB |
| int32 sum of contributions, each rounded to about 1/400 of a delta's RMS | 81 MB | 81 MB |
| The same, each block packed into 0 to 4 bytes a weight | 81 MB | 22 MB for one short delta; about 2 bytes a weight for more |

Rounding each contribution before the addition keeps the sum independent of order and placement. With three nodes and 75 MB/s between
a pair, the int64 stripes alone would take 0.7 s.

Wrong guess: we first clamped a contribution to the int16 range, which allowed 65,536 sites. On `full` with few local steps, nearly all of an
aligned delta's norm is the rotation of three small layers, and the clamp cut those layers. The clamp is now 2^18, for 8,192 sites.

The checksum's multipliers come from a hash of the index, computed in the same pass, so it reads no table.

## Multiplications for each delta

| Validation sample | GMAC with the probes | Standard deviation of the increase (1-step / 5-step) |
|---|---|---|
| 512 transitions, 512 rollouts, as designed | 47 | not measured |
| 512 and 256 | 34 | 0.0025 / 0.0031 |
| 104 windows of 6 frames, each giving 5 transitions and a rollout | 21 | 0.0032 / 0.0049 |
| 320 and 128 | 21.5 | 0.0032 / 0.0043 |
| **256 and 96** | **18** | 0.0036 / about 0.005 |

Sharing frames between the transitions of a window gained nothing: their errors are correlated, and that cancels the saving. We did not build
a sequential test, because honest deltas lie on both sides of the full-weight limit by construction, so it would rarely stop early.

Going from 34 to 18 GMAC did not change the harm: the worst mixture kept 77.9% / 80.1% with the large sample and 77.6% / 80.5% with the
small one, and clean runs differ by less than 1%. The round's result is validated on twice as many transitions, since a false regression
costs a whole round.

What is left of about 250 ms for one delta: 135 ms of multiplication, 68 ms to quantize and pack the weights twice (the encoder at full size
for the probes, then everything at the validation scale), 25 ms for range, norm and growth, 19 ms for the addition and 15 ms for alignment.

## Memory

No copy of a delta or of parent + delta exists. Three of the six layers stay views of the mapped payload, and the network adds the delta while
it packs. An evaluator thread holds one packed network of 41 MB, from a pool that outlives the round, because the first touch of new memory is
slower than all passes together.

## Publication

Validating the result was the longest step between the last verdict and the revision. Loading the network once for probes and validation, on
four threads, took `finish_revision` from 300 ms to 176 ms. The references of the base and the best revision are computed when the round opens.
