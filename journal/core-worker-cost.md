# The core worker's cost for a delta

**The goals were missed.** A `full` delta was to cost half of release 0.4.0's, and a `small` one a third. They cost 1.1 and 1.2 times as much. Together with others, the changes below halved the regression in `round_s`,
and took a third off `publish_s`.

## Problem

With 50 `full` sites on 16 virtual CPUs, the core workers used about 500 ms for each delta, although [one evaluation](evaluation-floor.md) takes 60 to 85 ms.

## Where the time goes

`perf` samples of the three core workers, from the first upload until all sites held the revision. 16 sites, on four virtual CPUs of a busy Zen 5 host. CPU ms a delta, before the changes:

| Part | ms | Of which two evaluations alone need |
|---|---|---|
| Matrix products, with the result's check | 86 | 62 |
| Decoding, additions, norms and the update's encoding | 61 | 21 |
| The event loop: heartbeats, watches, attestations, TLS | 55 | 0 |
| The audit | 28 | 25 |
| The interpreter and NumPy in threads | 30 | About 4 |
| The kernel and libc in threads, a third of it context switches | 30 | 0 |
| Procrustes and folding | 8 | 8 |
| Hashes of blobs, and the challenges' proofs | 9 | 0 |
| **All** | **310** | **120** |

The fills, a second decoding and the publication explain the second row. The publication and the heartbeats count less with 50 sites than with 16.

**The rest is the machine.** The same evaluation took 60 and 107 ms within minutes, with the host's load. The sites, whose code did not change, need 190 to 230 ms a delta on these four CPUs, and 360 to 420 when
all 16 are busy. So a CPU second of the benchmark is worth a little more than half of one on an idle core. Two hardware threads on one core would explain that, but the guest shows no topology and no counters.
An estimate for 50 sites is 250 ms here, and so 450 there.

## Each change

Only some were timed alone. The host's noise exceeds the others' gains, so those are counts.

| Change | Gain |
|---|---|
| A delta that is gated before its answers stays decoded, up to 256 MB | One decoding and one folding, 4.5 to 6 ms, for each such delta in each region |
| Fills are added once their limit no longer scales them. Before, one fill with an early factor blocked all others until the seal. | 11 of 11 terms had been added after the seal, in 0.1 to 0.24 s |
| An earlier update is added from its codes, in threads | The 64-bit path and an int32 copy for each of two updates a round |
| The standby's checksum of a sum is native | About 25 ms to 4 ms a poll |
| An evaluation waits up to 0.25 s for that checksum, instead of leaving its addition for later | The late additions had cost 2.9 ms a delta |
| The verifier derives a seed without its proof | Three of four curve multiplications, of 2.4 ms a delta |
| A network allocates its buffers once, and expressions are encoded once | `small` validation: 6.8 to 5.8 ms |
| Sketches are normalized in NumPy | 0.46 to 0.22 ms |
| A tolerance in the weight by gain (09c489ad), made for another reason | About 8 fills among 16 sites became about 3 |

On an idle machine, in turn with 0.4.0, rounds 2 and 3 of three runs each. The first row had no rotated sites, and only round 2. Its 0.4.0 had `round_s` 3.7 to 3.9.

| Commit | Nodes, ms | Core workers | `round_s` | `publish_s` | `small`: nodes, ms | `round_s` |
|---|---|---|---|---|---|---|
| 1e292ed0, before | 660 to 720 | 470 to 510 | 4.9 to 5.4 | 0.39 to 0.61 | | |
| d39b2c27 | 627 to 768 | 450 to 546 | 4.6 to 5.4 | 0.38 to 0.45 | 225 to 278 | 2.2 to 2.8 |
| **a7fc3131** | 615 to 683 | 427 to 505 | 4.3 to 5.0 | 0.28 to 0.49 | 212 to 255 | 2.2 to 2.5 |
| 0.4.0, beside the last | 546 to 636 | 403 to 468 | 3.6 to 4.2 | 0.49 to 0.63 | 163 to 201 | 1.5 to 1.8 |

The last commit also has other changes: fewer fills, and cheaper API workers. Both also [no longer wait for the weights' write](snapshots.md). Its first rounds, without fills, had 632 to 724 ms and 4.5 to 5.4 s.
Every delta was accepted, and the replays of the last two rows matched.

## The floor

On an idle core, the goal for `full` is 171 ms. Two regions must each do the following. None of it can be shared, because each signature means that its region has verified the result.

| Two evaluations, ms | Measured | Roofline |
|---|---|---|
| 8.5 GMAC of products | 62 | 45 |
| The audit | 25 | 10 |
| Decoding, alignment, norm, sketch and addition | 29 | 10 |
| All | 116 | 65 |

The data path's roofline adds 12, which gives about 80. So the goal does not contradict physics. But today's kernels leave 55 ms for TLS, HTTP, disks, etcd and the event loops, which take about 150.
For `small`, the goal is 47 to 60 ms, and two evaluations take 37, half of it the audit. A round of `small` also keeps only half of the 16 CPUs busy. The likely cause is the GIL of two core workers, where 0.4.0 had three.

The sites need 234 ms a delta, and so bound `round_s` too. Their largest parts are the replay of strips (23 ms), the weights' hash (15), the update (13) and the mixtures' code (11).

`publish_s` on four CPUs was 0.24 s of fills, 0.07 of encoding, 0.03 for the update, 0.13 to 0.20 of validation, 0.04 for the report and the commit, and 0.16 until the sites had made the entry final.
With `small`, which computes almost nothing, it is 0.14 to 0.17. So 0.2 leaves 0.05 s for 0.3 core-seconds on each of two nodes.

## What failed

| Idea | Result |
|---|---|
| Winograd's inner product with AVX-512, on two thirds of each block (`experiments/winograd_avx512.patch`) | The tile rose from 193 to 278 GMAC/s at a quiet moment, and from 160 to 180 on a busy host. A layer of 96 rows took 8.3 ms against 8.0, and an evaluation 84 against 83. |
| That kernel on a tiled base and tiled codes | 7.95 ms. With all operands in the cache, 7.5. |
| Cheaper arithmetic in the addition | No gain from 7 to 8 ms, or 6.6 with a weaker checksum. It waits for memory. |
| Sums in int16, with a new checksum and a spill after about 10 deltas | 3.9 ms without the spill: about 3% of a delta, for a second checksum format and 41 MB for each sum. Not built. |
| Freivalds' check in the second region | By count: 5 MB of accumulators for each delta cross the regions, and the evaluations become serial. The check in one region saves 14 ms, about the cost of that transfer. Not built. |
| Products of the base that all deltas share | Only the first layer has equal inputs: 4% of the products. |
| Gating early only as many deltas as stay decoded | It leaves the nodes idle while the sites answer. d39b2c27 has it. |
| Adding a fill once one verdict has left its factor unchanged | Under the limit, the rounded factors can repeat. 32 sites of 5 steps had 54 additions on each node. |

**Wrong guess:** we expected a few large items between 120 and 500 ms. Apart from the fills, the avoidable time is spread over many functions.

Not tried: evaluator processes, which `small` needs most; and fewer thread switches in a blob's read, which costs 25 ms a `full` delta.

## Large models

Memory now limits the jobs: 2 GB of evaluations at 3 bytes a weight, and 640 MB of additions at 1 byte. With 300 million weights that is two of each, and they share the node's cores as threads, also for decoding.
The previous update's sketch needs no dense array, and the halvings share one.

## Five and seven regions

By default each node is a region, so only two nodes evaluated. Teams of regions would have to trust each other's sums. But a verdict needs only *any* two signatures, and adding a delta costs a third of evaluating it.
So two spare regions take the newest deltas of a backlog, and the checking regions add them. It costs two more fetches for each such delta, and is therefore off between distant regions.

Seven regions on the virtual clock, of which three are killed after the last of 150 receipts. Three seeds, except in the first row:

| Backlog for each thread before the spare regions start | Round ended, s | Evaluations, of 300 needed |
|---|---|---|
| Never | 5.5 | 310 |
| 3 | 3.1 to 3.4 | 359 to 392 |
| 6 | 3.0 to 3.1 | 331 to 356 |
| **10** | 3.5 to 3.7 | 341 to 343 |

This was not measured on real nodes. With three nodes, the third could replace each checking node in turn, for an estimated 35% more capacity and 15% more CPU time. That was not built.

A run of 400 sites showed the opposite case: a backlog of 3 to 5 s in mid-round sent 170 deltas to the distant third region, and shortened nothing. Further nodes now join five times later while verdicts flow and the close is far.
