# One evaluation's floor, and a single region's check

## Problem

Two regions now evaluate each delta, so a millisecond of an evaluation counts twice toward the goal of 171 ms for a `full` delta. One evaluation with its audit took 76 ms:

| Stage | ms | Stage | ms |
|---|---|---|---|
| Validation | 28.1 | Decoding | 4.1 |
| Audit | 15.7 | Alignment | 3.0 |
| Probes | 11.9 | Sketch | 1.2 |
| Sum and checksum | 4.8 | Range and norm | 1.1 |
| XXH3 of the base weights | 4.2 | | |

The fixture is three audited deltas of 500 steps, one of them rotated. The host is a shared Zen 5, whose speed varied by 40% within minutes, so every comparison below alternates both builds of the native module in one process, 30 times.

## The floor

The tile alone, with its operands in the cache, does 188 GMAC/s. So the 4.25 GMAC need **22.6 ms**, and the networks took 37.6. A C program that runs one layer of 3,072 by 3,072 on 96 rows gave, in ms:

| Variant | ms |
|---|---|
| Products only | 4.88 |
| Also the quantization, from the cache | 5.56 |
| From memory, with one prefetch in each iteration of the tile | 6.39 |
| The same with 4 or 8 panels for each visit of a row | 6.37, 6.39 |
| The same from a tiled copy of the base; with tiled codes too | 6.06; 5.96 |
| 222 rows in one pass, as if probes and validation were fused; products only | 13.43; 11.34 |

**Wrong guess:** we planned the cost report's fused pass over a tiled base. Once the prefetches overlap the products, tiling gains 5% of a layer for 80 MB, and 1.2 GB with `large`. Fusing gains about 1 ms, less the second quantization that it still needs. Neither was built.

## Each change

Verdicts and sums kept their bits.

| Change | Before | After |
|---|---|---|
| The tile fetches one listed line in each iteration. The burst before it was 55% of the samples outside the products. | 37.6 | 35.6 |
| That tile is inlined with constant strides, so GCC stops copying two sums in each iteration | 35.6 | 34.5 |
| Both with AVX2, which keeps the burst | 64.4 | 65.1 |
| The sketch prefetches its terms | 2.0 | 0.8 |
| The checksum without a sum takes the int32 path | 4.8 | 3.2 |
| No hash of the base for each delta where another region checks the verdict | 4.2 | 0 |

| Tried | Result |
|---|---|
| A list of addresses built with 64-byte vectors | AVX2 has none, so GCC went through the stack: 121 ms against 104 |
| Widening the codes into a buffer, so that their norm uses `vpmaddwd` | 2.0 ms against 1.5 |
| Prefetching the codes in the addition; a loop for each item size in `add_values` | No gain |

Not built, by their counts: sums in int16 with a spill (at most 2 ms, since 3.2 of the addition's 5.2 ms are arithmetic), one level of Strassen's method (2.5 ms), and a transposed base for the audit's gathers (1.5 ms).
Splitting the scaled weights into the base and the codes needs two int8 products, which cost one int16 product. Checking only a sample of the probes, or rounding the validation to int8, would weaken a gate.

## A single region

A pool of one region still evaluates twice, on different cores. The second run now takes the wide layers' accumulators from the first, and applies Freivalds' check (`model/product_check.py`). It sums the random
combinations over all calls, so a rollout's five steps cost one pass over the weights. If the check fails, or an accumulator reaches 2^28, the run is repeated in full, and the verdicts are compared as before.

| Gates and sum, CPU ms on a loaded host | Once | Repeated | Checked |
|---|---|---|---|
| `full`, VNNI | 60.5 | 126 | 112 |
| `full`, AVX2 | 108 | 223 | 169 |
| `small`, every layer checked | 10.7 | 22.8 | 27.6 |
| `small`, only layers of at least 256 by 256, so none | 11.3 | 23.6 | 24.6 |

The cost report's prototype gained more, because its second run shared the audit's decoding and read a tiled base. Here the three passes over the weights remain, and have no products to hide behind.

## In a whole round

The saving does not show in a round yet. Three nodes and 50 `full` sites shared 16 virtual CPUs of an idle machine, and 1e292ed0 alternated with 0.4.0:

| Release | `round_s` | Core workers, CPU s | API workers | etcd |
|---|---|---|---|---|
| 0.4.0 | 3.71, 3.66, 3.87 | 20.7, 19.4, 21.1 | 5.3, 5.3, 5.8 | 2.1, 2.0, 2.2 |
| 1e292ed0 | 4.90, 5.36, 5.33 | 23.6, 25.6, 25.5 | 6.8, 7.0, 7.1 | 2.3, 2.4, 2.4 |

The second region repeats the audit, which 0.4.0 ran once, and fetches a shard of each blob. Both regions add a fill for each site of a young pool, at about 19 ms each. Only two of the three nodes evaluate, with 6 threads each.
A profile of the core workers over a whole round of 16 sites had no single hot spot outside the kernels: 46% native code, 25% the interpreter, and 15% the kernel, of which a third was the first touch of new pages.
