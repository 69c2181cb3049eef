# The compact delta

## Problem

A `full` site uploaded 92 MB a round, 82 MB of it the int32 delta. In a burst of 50 sites on 16 CPUs, the last receipt came after 6.0 to
6.3 s of an 8 s round. The aim was a round of 2.4 s, a sixth of Flower's.

## The step

The step is public: a multiple of the Euclidean norm of the layer's optimizer step sizes, so a site chooses nothing and the audit can
repeat the rounding of one weight. The table gives the kept share of the exact pool's improvement, at 500 steps
(`benchmarks/model/delta_encoding.py`). `small` is the mean of 3 seeds with 10 sites and 10 rounds, and `full` one seed with 4 sites and 4 rounds.

| Preset | Step, in norms | Dither | Payload | 1-step | 5-step |
|---|---|---|---|---|---|
| `small` | 0.5 | No | 157 kB | 100.3% | 100.8% |
| | **1** | **No** | 141 kB | 99.6% | 98.0% |
| | 1 | Yes | 142 kB | 98.5% | 96.9% |
| | 2.5 | No | 121 kB | 97.2% | 94.0% |
| | 5 | No | 109 kB | 73% | 55% |
| | 5 | Yes | 111 kB | 75% | 40% |
| `full` | **2.5 in layers of 2^19 weights or more, else 1** | **No** | 6.30 MB | 99.9% | 100.3% |
| | 5 in all layers | No | 4.89 MB | 98.5% | 98.5% |

The `full` sizes are with Zstandard. Dither here is stochastic rounding. It doubles the variance of the error, and gained nothing.

Two adjustments are open. A step of 0.5 on `small` recovers the 5-step loss for 16 kB, on an upload that is already at its 2.5 MB target. On
`full`, a slightly coarser step would bring the upload from 15.13 MB to below 15; its quality was not measured.

A first sweep showed that a step of 2.5 keeps only half of the improvement. The benchmark had encoded with the changed step and decoded with
the cached default, which shrank every delta to 0.4 of its length.

On real logs, nine pairs kept 43 to 181% of the 1-step improvement, and 102% in total. Three earlier pairs, before changes to the stem and
gates, had improvements of 0.168, 0.053 and −0.147 when exact, and 0.213, 0.054 and −0.174 when compact.

## The code

For a `full` delta of 40 steps. Times are the best of five, in CPU time on a loaded AVX-512 machine.

| Code | Payload | Decode and range check |
|---|---|---|
| Fixed width (computed) | 7.8 MB; 13.0 MB at 500 steps | Not built |
| Zstandard with the smallest match finder | 6.13 MB | 20.5 ms |
| **Huffman, four streams, up to six symbols a lookup** | 6.05 MB | 7.2 ms |

Zstandard came first, because it is one library call. But the verdict on a malformed payload is replayed, so every decoder must refuse exactly
the same inputs, and Zstandard does not promise that across versions and CPUs. We did not construct a frame on which two builds disagree.
The Huffman format fits on [half a page](../docs/formats/payload.md), and a test compares the native decoder with that text on corrupted input.
Its table also makes the range check free: a code without a codeword cannot occur.

## Evaluating from the codes

Expanding the codes to int32 took 11 ms and an 82 MB buffer for each thread. The network, the norm, the sum and the audit now read the int8
codes, and only the four small layers that depend on the frame are expanded. Decoding, the gates and the sum take 90 to 130 ms together: 52%
in the network, 11% in the sum, 8% in the norm and 8% in decoding.

Building each pair of packed weights in an int32 lane, without shuffles, took the network's passes from 47 and 54 ms to 45 ms.

## Whole rounds

50 sites, 40 steps, TLS, 16 AVX2 CPUs for the nodes and all sites. The last three columns are core-seconds.

| Code | `round_s` | Last receipt, s | Sites | Evaluation | API workers |
|---|---|---|---|---|---|
| 0.1.0 | 8.7, 7.7, 8.3 | 6.0 to 6.3 | 42 to 50 | 25 to 29 | 27 to 32 |
| 1. Compact delta, new gates and audit | 7.0, 8.1, 6.1 | 0.7 to 1.1 | 47 to 62 | 18 to 22 | 7 to 9 |
| 2. Unpacked short traces, but `exact` | 8.9, 8.1, 8.0 | 5.8 to 6.9 | 47 to 50 | 23 to 25 | 29 to 31 |
| 3. Compact, with stored leaves and audit processes | 4.5, 5.3, 5.5 | 0.7 to 1.1 | 36 to 43 | 16 to 20 | 7 to 9 |

**The wrong guess was that bytes were the round.** The earlier benchmark trained 2 steps, where a site's answers cost almost nothing. At 40
steps they cost about a core-second, in 0.1.0 too, where they overlapped with the uploads. A seventh of the bytes made the uploads seven times
as fast and the round only 1.2 times. The sites' CPU time alone is 2.2 to 2.7 s on 16 CPUs, so no change to the nodes can reach 2.4 s here.

The prover's profile with AVX2 was flat. Of 740 ms, BLAKE3 took 122, the replay of the opened strips 131, the mixtures and histories 74 and
the kernel 108. Sharing one mapping of the trace between its two passes saved about 60 ms of kernel time. Four rows at a time in the
mixtures gained nothing measurable. A large gain needs an audit that reads less of the trace.

A node's summed RSS was 1.5 GB in row 1 and 2.1 GB in row 3, where each audit process has up to 0.2 GB. [Separate machines](separate-machines.md)
show what those processes gain.

Left as they were: publication (0.36 s), and the update's download (0.3 s, and 20 to 30 ms of CPU at each site).
