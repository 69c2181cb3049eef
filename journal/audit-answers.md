# The fixed cost of the answers

## Problem

With 40 steps a `full` site took 0.5 CPU-seconds to answer, no less than in 0.2.0. For 50 sites on 16 cores that is 1.6 s of a round. The bytes and the verdicts had to stay the same.

A profile with the AVX2 kernels showed what does not shrink with the steps. The field transforms took 18%, BLAKE3 17% and the replay of the strips 18%.

## What each change gains

CPU milliseconds on a loaded AMD EPYC with AVX-512, with the audit's AVX2 kernels selected. Five builds answered the same 30 audits of one trace in turn. Each row includes those above it.
Runs that were not interleaved varied by more than a single change gains.

| `full`, 40 steps | Exchange 0 | 1 | 2 | Total: median (best to worst) |
|---|---|---|---|---|
| Before | 133 | 212 | 27 | 373 (288 to 533) |
| Stored blinding rows | 105 | 215 | 28 | 352 (262 to 474) |
| The product in integers | 111 | 194 | 28 | 335 (256 to 409) |
| A transform of shifts | 81 | 193 | 27 | 302 (234 to 421) |
| Shared sums in the replay (exchange 1), weights and delta in memory (exchange 2) | 81 | 183 | 23 | 285 (218 to 353) |

- **Blinding rows.** Each mixture entry derived its blinding row again, 900,000 hashes in all. The trace in memory already held the first row of every column.
- **The product.** The proof transformed every row of the mixture and of the query. But a strip is int16 and a mixture int32, so the product for one claim is an exact int64 convolution.
  Only the sum over the 31 claims needs the field.
- **The transform.** 8 has order 64 in the field, so a transform of 64 points needs only shifts and additions, on two parts of 48 bits that are reduced once.
  Alone, encoding 40 mixtures went from 40 to 19 ms with AVX2, and from 25 to 11 ms with AVX-512 (medians of three alternating runs).
- **Weights and delta.** The last answer mapped both files from the trace directory. On ext4 that is cheap, so `benchmarks/audit` never showed it. The simulator's directories
  are in tmpfs, where it took 1,565 page faults. The delta adds 21 MB to the trace, if the budget has room.

| In the simulator: 6 sites, 2 rounds, medians of one run each | Exchange 0 | 1 | 2 |
|---|---|---|---|
| Before | 134 | 214 | 68 |
| After | 88 | 198 | 23 |

With 500 steps, three alternating runs of 7 audits gave 0.79, 0.81 and 0.87 s before, and 0.74, 0.66 and 0.85 s after. The replay dominates there. On `small` any gain is within the noise.

Half of the replay's time is in its loop of multiplications. More checkpoints would shorten it, but at 40 steps two more take 340 MB for each site, for about 25 ms by calculation.
With 50 simulated sites on 64 GB, that memory would no longer hold their directories. This was not built.

## The verifier gained nothing

Its profile with AVX2 is flat: BLAKE3 27%, gathering the strips' endpoints 6%, the other kernels 17%, and Python and NumPy 32%, in about 9,000 calls.

| Tried | Result |
|---|---|
| A [BLAKE3 kernel for seeds](../experiments/seed_expansion.patch), without the 11 zero message words and the unused lanes | 41.8 to 41.4 ms with AVX2, and 30.0 to 29.9 with AVX-512. The expansion alone gained 2% and 6%, where the instruction count predicted 12%. |
| Seven other loop orders and prefetch distances for the gather of int32 columns | With 4 kB pages, all were slower: 0.90 to 1.72 ms for a large layer, against 0.75. |
| Page faults | Not a cause. After its first audit, a node's audit process usually takes fewer than 50 for each. |

So 25 ms with AVX2 needs the plan and the checks in native code, and probably fewer hashes, which is a change of format.
