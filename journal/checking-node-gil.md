# The GIL of a checking node in a burst

This continues [the last pass over a delta's cost](data-centre-cost.md). The goal for 50 `full` sites, 3 nodes and 16 CPUs was 0.75 of release 0.4.0's `round_s`, and a fifth of Flower's. **Both were missed.**

## Result

`benchmarks/rounds/release_costs.py --rows full --rounds 2`, alternating, on two seeds that no change was tuned on. Round 2 of three runs, with 40 local steps; the third ran on another machine of the same type.
Every delta was accepted. The first and third runs of 17e17f1a had a replay, which matched. That commit also has other changes since 0.5.0.

| | 17e17f1a | 0.5.0 | 0.4.0 | Flower 1.42 |
|---|---|---|---|---|
| `round_s` | 4.22, 4.21, 4.00 | 4.25, 5.01, 4.48 | 3.75, 3.16, 3.30 | 13.3, 15.7, 14.9 |
| `round_s` of round 1 | 4.33, 4.54, 3.69 | 4.42, 5.98, 5.00 | 4.52, 3.68, 3.56 | 13.7, 14.5, 14.8 |
| From the last answer to the last verdict, s | 1.47, 1.31, 1.44 | 2.07, 2.04, 2.02 | 0.92, 0.82, 0.78 | |
| Last answer, s | 2.13, 2.21, 1.85 | 1.67, 2.26, 1.88 | 1.95, 1.63, 1.78 | |
| The nodes' CPU ms a delta | 617, 637, 596 | 548, 685, 588 | 571, 487, 519 | |
| The sites' CPU ms a delta | 410, 405, 349 | 357, 432, 377 | 362, 305, 313 | |

By the medians, a round takes 0.94 of 0.5.0's time and **1.28 of 0.4.0's,** and is 3.5 times as fast as Flower's. The wait for the last verdict fell by 0.6 s in every run.
The gain in `round_s` is smaller than the variation between runs of one release, which the last row shows too.
[The release's last commit](release-at-full-size.md#the-last-commit-in-one-data-centre) did not show either gain.

## Problem

All figures are from 16 virtual CPUs (AMD family 25, AVX2) of an otherwise idle machine, unless stated. One run each of round 2, before the changes:

| | `round_s` | Last answer, s | Core workers' cores between the last answer and the last verdict |
|---|---|---|---|
| 0.4.0 | 4.01, under `perf` | 2.15 | 10 to 13 |
| 0.5.0 | 5.20 | 2.14 | 6 to 9 |
| 45c20cce | 4.17; 5.37 with tracing and `perf` | 1.65; 2.14 | 7 to 9 |

The sites' unchanged work took 337 to 442 ms a delta in these runs, so the machine's speed varied as much as 0.5.0 and 45c20cce differ.

Until the last answer all CPUs are busy. After it, half are idle. **A core worker uses about 4.4 cores, whatever its thread count,** and 0.4.0 had three that evaluated.
An evaluation with its audit took 211 ms: 142 on a CPU, 6 in the run queue, and the rest in 146 sleeps.

One pool changed a variant from round to round. It had 4 local steps, which shorten the sites' answers, and ran with tracing and `perf`.

| Variant | `round_s` | Wall and CPU ms of an evaluation | A blob read, ms |
|---|---|---|---|
| Unchanged, with 6 threads | 4.08, 4.01 | 211 and 142; 202 and 139 | 201, 177 |
| A niceness of 0 | 3.98 | 204 and 137 | 166 |
| 8 threads, each pinned to a CPU | 4.04 | 233 and 146 | 272 |
| 12 threads, niceness 0 | 4.34 | 307 and 146 | 431 |
| 16 threads | 4.12 | 277 and 124 | 491 |
| A switch interval of 5 ms | 4.40 | 211 and 146 | 203 |
| 8 threads with `SCHED_BATCH` | 4.49 | 257 and 151 | 257 |
| 8 threads, gates from the first payload, no standby's checksums | 4.10; 3.90 at niceness 0; 3.78 if also pinned | | 262 to 309 |

More threads only moved the wait into the event loop, which fetches the blobs. **Wrong guesses:** that the guest's scheduler stacks the threads, which the 6 ms in the run queue refute; and that the GIL is innocent because [threads alone](evaluation-pipeline.md) reach 7 cores.

## Who holds the GIL

A preloaded wrapper of `PyEval_SaveThread` and `PyEval_RestoreThread` logged each release with its Python line. For each delta on one checking node, **after** the changes, with 8 threads:

| | Releases | Held, ms | Waited, ms |
|---|---|---|---|
| The event loop | 288 | 18 | 24 |
| Of which reads of TLS records, one release for each 16 kB | 164 | 2.3 | 12 |
| All other threads | 164 | 19 | 206 |
| Of which the four programs of the networks, with their compilation | 4 | 5.9 | 15 |
| The challenges' seeds, in libsodium | 16 | 1.3 | 15 |
| File operations, decoding and hashing of blobs | About 60 | About 4 | About 70 |

The holds include the time in which the holder was preempted. 50 deltas hold the GIL for 1.9 s on each checking node, and the loop holds it or waits for it for 2.1 s. Evaluations cannot end sooner than that, on any number of cores.

## Each change

Verdicts and sums kept their bits.

| Change | Gain |
|---|---|
| Decoding, measuring, aligning and adding each pass all layers to one native call. The sum's locks are native, so none is held while its holder waits for the GIL. A rollout is one program, a network's input buffers are one allocation, and the seeds' scalar is cached. | The gates release the GIL 57 times instead of 74. An evaluation sleeps 80 times instead of 121 to 152, and waits 38 ms instead of 63 to 69. `round_s` 3.92 and 3.74 against 4.08 and 4.01, in two pools on different machines, of which the older also ran `perf`. |
| Without distant regions, the gates start once every site has committed, and not with the last payload. The core workers had been idle for the first 0.6 s. | `round_s` 3.60 and 3.54 against 3.92 and 3.74, in one pool. The last answer comes 0.2 s later. Between distant regions nothing changes, since a payload that is not retained would cross a link twice. |

Both rows had 4 local steps and tracing. The old code **without** tracing had 3.68 to 3.78 on the second machine, so only the comparison at the top shows the whole gain. Neither change lowers an evaluation's CPU time measurably.

The earlier gates changed the timing of `test_only_the_wrong_node_is_named`. The injected wrong sum did not reach a prefetched export, so the partner's right result could end the round before a wrong one existed. The test now makes that export wrong too.

## What failed, after the changes

| Idea | `round_s`, against 3.60 and 3.54 |
|---|---|
| 8 threads, since only two nodes share the 16 CPUs | 3.86, 3.66 |
| Also a switch interval of 0.1 ms | 3.86 |
| Also no checksums for the standby, which bounds the gain of a checksum without a pause | 3.92 |
| 10 threads at a niceness of 0 | 3.98 |

## What stands in the way

- **CPU time.** Nodes and sites together use 950 to 1,040 ms a delta, which is 3.0 to 3.3 s on 16 fully busy CPUs. The goal is about 2.5 s, so no scheduling alone reaches it.
- **The GIL, above.** The remedy is to read blobs, or to evaluate, in further processes. Those need the base weights and the sum in shared memory. Not built.
- **The third region as an evaluator** is safe, since a verdict needs any two regions' signatures. But the region that it relieves still signs the result, so it must fetch, decode, align and add that delta itself. That is about half of its use of the GIL. Relieving each checking node of a third of the deltas would save an estimated 17% of it, for more CPU time. Not built.
- **The kernels.** Of the core workers' 414 CPU ms a delta, the AVX2 products take 167 for 8.5 GMAC, and the quantization with Winograd's terms 51. Additions take 22, and the interpreter 31.
