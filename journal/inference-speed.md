# Evaluating a delta with AVX2

## Problem

On a Zen 3 host with AVX2 only, `evaluate_submission` took about 0.5 core-seconds for a `full` delta: 0.32 s for 18 GMAC of
products, 0.12 s for passes over the weights and 0.07 s for the audit. The goal was 0.3 s with identical verdicts. We missed it:
the CPU time fell by 13 to 21%.

All figures here come from a shared Zen 5 host at a load of 15 to 50, with every kernel limited to AVX2 unless a row says
otherwise. The same binary varied by a factor of 1.5, so the single-layer rows are means of runs in random order within one
process, on 8 threads at once.

## All changes together

Against `20b5457`, alternating, with a trained genesis and four audited deltas of 4 steps, two of them in a rotated frame. The
verdicts, the update, the new weights and the metrics were identical.

| Measure | Before | After |
|---|---|---|
| CPU ms for one delta, 8 threads evaluating at once | 613, 627, 595 | 483, 515, 516 |
| The same with AVX-512 VNNI | 383, 345, 352 | 328, 323, 306 |
| Peak RSS of that process, MB | 1,104 | 1,001 |
| Wall ms for one delta alone, `thread_count` 1 | 679, 662, 648 | 453, 522, 493 |
| `thread_count` 4 | | 235, 196, 192 |
| `thread_count` 8 | | 219, 167, 145 |
| `combine_stripe`, a third of the weights from three exports, wall ms | 40, 58, 56 | 31, 23, 24 |
| `apply_revision`, wall ms | 13, 40, 38 | 13, 12, 11 |
| `validate_revision`, wall ms; 4 threads before and 8 after | 294, 240, 219 | 140, 138, 123 |

## Zero inputs

Two 3,072 x 3,072 layers have 92% of the products, and their inputs come from a ReLU. We hoped for whole units or tiles of zeros.
In the trained genesis, the zeros are nearly independent:

| Share that is not all zero | Encoder | Predictor |
|---|---|---|
| Single inputs | 49% | 50% |
| Adjacent pairs, the operand of `vpmaddwd` | 74% | 75% |
| One unit in a tile of 6 rows | 98% | 98% |
| One unit in the whole batch | 100% | 100% |

So the kernel pairs any two nonzero inputs of a row, and interleaves their weight rows in registers. That takes 3 vector
instructions for 16 products, not 2, on half of the products: at best 75% of the dense time. A block with more than 58% nonzero
inputs uses the dense kernel.

With VNNI the same method lost: 1.3 to 1.5 times the dense time on a block in the L1 cache, and the same with the interleaving
removed, so the 512-bit loads are the limit (`experiments/sparse_vnni.patch`). We did not build Strassen's method: two levels
save at most 23%, and its operand sums destroy the zeros. Winograd's inner product has the same instruction count as the dense AVX2 kernel.

## Quantizing inside the product

`APPLY_LAYER` quantizes 128 x 64 weights into the L1 cache, multiplies the whole batch by them, and prefetches the next block
meanwhile. The encoder's packed weights no longer exist, and validation encodes its three sets of frames in one call. The
predictor runs five times, so its first call stores the packed weights.

CPU ms for 608 rows through one large layer, three runs:

| Inputs and kernel | Quantize, then multiply | `APPLY_LAYER` | Multiply only, before | Multiply only, after |
|---|---|---|---|---|
| Half zeros, AVX2 | 118, 113, 111 | 92, 81, 84 | 98, 87, 89 | 82, 73, 75 |
| Three quarters zeros, AVX2, one run | 123 | 57 | 98 | 46 |
| No zeros, AVX2 | 143, 135, 137 | 140, 128, 130 | 119, 109, 109 | 120, 110, 111 |
| No zeros, VNNI | 66, 60, 60 | 60, 51, 51 | 45, 39, 40 | 48, 39, 41 |

Wrong guess: we expected the prefetch to hide the memory time entirely. It hides about half. Each weight row of a block is on
another page, and a profile puts the stall on the prefetch instruction itself. These did no better:

| Variant | Result |
|---|---|
| Quantize the next block between the row tiles (`experiments/pipelined_quantization.patch`) | No faster with AVX2, slower with VNNI |
| 2, 4 or 8 panels for each visit of a weight row | 95 to 105 ms against 97 |
| Prefetch in bursts of 4 rows, or only 8 rows ahead while quantizing | 103 and 109 ms against 102 |
| Prefetch the lists of nonzero inputs, and the sums | 95 to 102 ms against 97 |
| Form the pairs in 32-bit lanes, without a pack instruction | 89 ms against 87 to 89 |

The first dense AVX2 path took 124 ms against 109 for the old code, which only the test without zeros showed. Prefetching the next
tile's inputs took it to 99 ms.

## The other passes

AVX2 has no signed shift, minimum or maximum for 64-bit lanes. Best of 7 runs for 20.3 million weights that stay in the cache; an
unchanged pass was 22% faster in the second run, so only differences beyond that count:

| Change | Before | After |
|---|---|---|
| Addition to the partial sum: clamp before the product, and shift unsigned | 19.3 ms | 12.9 ms |
| Range, norm and growth in one loop, with a prefetch | 10.4 ms | 7.7 ms |
| Applying the update: constant shifts for 4 bits, and the norm from the codes | 12.7 ms | 4.1 ms |

## Threads

Threads claim panels from a shared counter, and the passes work on segments of 2 million weights. The partial sum has one lock
for each segment. With `thread_count` above 1 the audit runs beside the gates, and its refusal takes precedence. The audit and the
alignment each stay on one thread, which limits the gain from 4 to 8 threads.

## At the site

| Change | Before | After |
|---|---|---|
| `MADV_HUGEPAGE` on `weights.bin`: CPU ms to apply and hash an update after a writeback (ext4, Linux 7.3) | 83, 90, 84 | 47, 39, 38 |
| The third answer reuses the starting strips that the second one read: CPU ms for the third | 25, 31, 32 | 13, 13, 18 |

`MADV_POPULATE_WRITE` before the update gained nothing (86 to 89 ms). The rest of the answers has no single large part: gathering
strips, copies, replaying steps and hashing take 10 to 13% each.

## Memory safety

The tests of `model`, `alignment`, `audit` and `aggregation` (without export and calibration), and `full` evaluations with a publication, ran under
AddressSanitizer and UndefinedBehaviorSanitizer with no report.
