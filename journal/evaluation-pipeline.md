# The evaluation of a delta, the end of a burst, and publication

## Problem

On separate machines, the gates and the sum cost 0.155 core-seconds a `full` delta, the last evaluations ended 2 s after the last answer, and
publication took 1 s. The goal for the first figure was 0.07, with the same bits. We missed it with AVX2, where it is below the roofline.

## Roofline

A delta needs 4.25 GMAC: 128 probes and 96 validation frames through the encoder, and 192 rows through the predictor. A virtual CPU of a busy
Zen 3 host, which is half a core, does 34 to 40 GMAC/s, so the products alone need about **0.11 s**. With VNNI on Zen 5 they need 0.03 s. The
passes moved about 560 MB, which at 3.5 GB/s for each busy CPU is as long again. Fewer rows would weaken a gate.

`perf` of a 50-site burst on Zen 3, after the first four changes below, in ms a delta:

| Process | Largest parts |
|---|---|
| Core workers, 275 | Products 130, of which about 24 validate the result; quantization 39; kernel 30; Python 24; the sum 11; decoding 7; alignment 5 |
| Sites, apart from the audit | Hash of the new weights 37; applying the update 10; decoding it 9; TLS 11 |

So a site's update was already one pass, and two thirds of it are BLAKE3 at 2.2 GB/s. Only its Huffman tables had headroom.

## Each change

Medians of alternating calls in one process, in CPU ms, on a Zen 5 host at a load of 40 to 50. Verdicts and sums kept their bits.

| Change | Before | After |
|---|---|---|
| Explicit vectors for quantizing, with a saturating pack as the clamp: validation, VNNI / AVX2 | 45 / 83 | 36 / 71, with the dot products |
| Validation also forms the dot products for the growth gate, so the range check reads 20 MB, not 102 | 6 to 9 | about 1 |
| `vpmuldq` tiles for the alignment and both folds | 11.5 | 7.7 |
| Each Huffman table is built from the narrower ones: a site decodes and applies an update | 21.4 | 19.1 |
| Winograd's inner product with AVX2: the two large layers, 16 threads on Zen 3, three runs | 125, 92, 93 | 110, 84, 81 |
| All together, one delta in alternating processes, VNNI | 76, 82, 93, 115 | 55, 58, 61, 90 |
| The same with the AVX2 kernel | 109, 121, 195, 217 | 91, 98, 99, 110 |

Wrong guess: `inference-speed.md` dismissed Winograd's method because it has the same instruction count. But only one instruction in four
multiplies, and Zen 3 has two multipliers among its four vector pipes.

| Tried | Result |
|---|---|
| Winograd's method with VNNI | 45.2 ms against 46.7, within the noise. On Intel it has more instructions for the same two ports. |
| 2, 4 or 16 panels for each visit of a weight row | Within 5% with huge pages, and up to 50% slower without |
| One prefetch in each iteration of the tile, not a burst before it | 100 ms against 101 on Zen 3, both with an unrolled tile |
| Prefetching the Huffman decoder's output | No gain. The profile puts its stalls on the input, which it now prefetches; not measured apart. |
| Strassen's method, not built | By instruction count 10% for one level, and for two no more at 24 to 128 rows |

## Gates before the answers

A thread that has no fully answered delta runs the gates on one whose site is still answering, and adds it to the sum. Keeping its decoded
codes instead would take 20 MB for each such site. The audit decodes the payload again, for about 10 ms. If the delta is refused, the node
subtracts it at the next heartbeat interval, and otherwise the export does. If that fails, the node rebuilds its sum, so a lost payload of a
refused delta cannot block the round.

One pool of 50 sites on 16 Zen 3 CPUs changed the variant from round to round. The host was busy in the two rounds above 6 s, whose
publications also took over twice as long.

| Variant | `round_s` | Last receipt, s |
|---|---|---|
| Evaluation after the last answer | 4.34, 3.83, 4.90 | 1.5, 1.3, 2.7 |
| Gates first | 4.29, 3.64, 7.32 | 2.4, 2.1, 4.5 |
| **Gates first, at a niceness of 6** | 3.68, 6.34, 3.53 | 1.6, 3.6, 1.4 |

At equal priority the early gates only took the uploads' CPU time. The gain of the last row is no larger than the noise.

## Publication

The log now has each stage. Seconds, as medians of 9 rounds on one machine, and ranges over two rounds of 400 sites on 5 machines:

| Stage | One machine, AVX2 | Separate machines |
|---|---|---|
| Exchange of the sums, 41 to 46 MB a stripe | 0.12 | 0.33 to 0.43 |
| Encoding a stripe | 0.03 | 0.02 to 0.05 |
| Applying the update | 0.03 | 0.01 to 0.02 |
| Validation, beside storage | 0.15 | 0.05 to 0.08 |
| Storage, with the hash now on up to 8 threads | 0.13 | 0.05 to 0.12 |
| Report | 0.03 | 0.10 to 0.11 |
| Whole | 0.39 | 0.70, 0.76 |

Writing the weights on four threads, or after `fallocate`, took 60 to 70 ms like one thread. We did not reduce the sums early: the sum of the
last few deltas is as dense as the whole, so it needs the same 2 bytes a weight, and the payloads of the last 0.4 s of a burst are larger still.

The exchange of the sums moves 80 MB/s each way on links that carry 500, because it runs on the core worker's event loop. Five local processes
that only exchanged 8 MB with each other over TLS needed 0.09 to 0.12 CPU-seconds each, 43% of it in the cipher, and 0.17 to 0.18 on new connections.
The heartbeats keep those connections open, so only a pool's first round pays for the handshakes. The rounds on separate machines were first rounds.

## The GIL

On separate machines the core worker used about 3 of 8 cores in the last second of a burst, with 4 idle and the links silent. An evaluation
released the GIL 236 times, mostly in NumPy calls of a few microseconds. Eight threads on a loaded host, where threads that never take the GIL got
4.7 to 6.9 cores:

| Variant | Releases | Sleeps in an evaluation | Cores |
|---|---|---|---|
| Before | 236 | 196 to 248 | 3.4, 3.4, 5.0, 4.7 |
| Short native calls keep the GIL; native sketches; the predictor's residual within its program | 85 | 115 to 126 | 5.2, 5.4, 5.4, 5.9 |

A lock around the short calls also halved the sleeps, but gained at most a tenth.

On 8 CPUs of a quiet Zen 3 machine the change halved the sleeps too, but both variants got 6.4 to 7.2 cores, like threads without the GIL, at 165 to 196
CPU ms for a delta with its audit. So the evaluators' own handoffs cost cores only when threads are preempted, and may not explain the idle cores on
separate machines. Still open as causes: the event loop's use of the GIL, and a late watch of the slots.
