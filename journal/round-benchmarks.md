# Closing a full-size round

## Problem

Trainers idle while a round closes, and the cost of a delta decides whether rounds pile up. The targets were half of Flower's round
on the same 16 cores, 1.5 times the roofline, 1 core-second a delta and 2 GB a node. The current figures are in
`docs/performance.md`; this entry has the way there and the single runs behind them.

## Steps

Single runs of `benchmarks/rounds/close_round.py burst` on 16 virtual CPUs with AVX2, without TLS unless stated. Each commit has several
changes, so a row is not one change's gain; those are in `data-path.md`, `aggregation-speed.md`, `model-kernels.md` and
`audit-speed.md`.

| Commit | Sites | `round_s` of successive rounds | Core-seconds a delta | Observation |
|---|---|---|---|---|
| 03f9f6b | 50 | 12.3, 11.3, 20.5 | 2.01 | The disk stalled the third round |
| 03f9f6b, TLS | 50 | 12.5, 13.2, 20.9 | 2.08 | The same |
| 2ff0de8 | 50 | 12.2, 9.4, 8.7 | 1.69 | 60% of the core worker's samples were in the validation's matrix products: 34 GMAC a delta, since cut to 18 |
| 308dd95 | 100 | 22.5, 25.1 | 1.70 | `ack_p99_s` 15.7; see "The stall at 100 uploads" in `data-path.md` |
| 533c04b, 4 evaluator threads | 50 | 6.98 | 1.38 | `publish_s` 0.86, node RSS 2.18 GB |
| 533c04b, 4 evaluator threads, TLS | 50 | 9.03 | 1.66 | |

## Memory

At 20 sites on a loaded machine:

| Change | Node RSS, GB |
|---|---|
| Before | 2.00 |
| No prefetch of the next delta in the evaluator | 1.85 |
| `MALLOC_ARENA_MAX=1` as well | 1.83, which is no gain |

## Not measured alone

- Storing the revision while it is validated.
- Rebuilding a lost partial sum in the background while the round is open.

## The comparison at `6840b53`

`round_s` was 6.9, 7.6 and 7.0 s at 50 sites (Flower 28.4, 16.1, 15.1), and 33.4, 11.5 and 13.2 s at 100 (Flower 55.6, 40.5, 29.3). A single
burst of 200 sites took 54.9 s.

Against `baseline` at 50 sites, the median `round_s` fell from 9.8 to 7.0 s and node RSS from 2.7 to 1.9 GB. The CPU gain is almost
all in the core workers (0.9 to 0.6 core-seconds a delta). The API workers cost the same as before, and `upload_s` did not improve:
4.5, 4.8 and 3.9 s against 4.0, 9.7 and 4.4. What shrank is `overhead_s`: 2.4, 2.8 and 3.1 s against 5.8, 6.8 and 4.5.

The machine is noisy. Flower's round at 50 sites took 15 to 28 s, and the first run of both systems at 100 sites was their slowest.

## What it missed

- **1 core-second a delta.** The roofline's own work takes 0.8 to 1.0 core-seconds on these CPUs, the sites' sending included. The 18
  GMAC alone are 0.4 to 0.5 with AVX2. Whole rounds were not timed on a quiet machine with AVX-512 VNNI.
- **1.5 times the roofline.** In the best run at 100 sites, nodes and sites used 138 core-seconds, which is 8.7 s of 16 CPUs in a round
  of 11.5 s. From the last receipt to publication took 1.4 to 2.8 s at every size, which weighs most on small bursts.
- **Linear growth and 2 GB.** One run at 100 sites and the only one at 200 stalled. Sites then uploaded 103 and 110 MB a delta instead
  of 86, and the largest API worker grew to 685 and 881 MB, from 405 MB at 25 sites. The slow disk is the likely trigger. Shedding and
  failover are the suspects for the repeated bytes, and cannot help when all nodes share one disk. Neither guess was tested.
- **The same cost with 500 steps.** At 8 sites the core workers used 11.4 core-seconds instead of 6.6, the API workers 5.1 instead of
  3.7 and etcd 1.6 instead of 0.7. The verifier alone differs by only about 10 ms (`docs/audit.md`). The round was 5 s longer and the
  sites' answers used 45 core-seconds of the same CPUs, but the cause was not isolated.

## From there to `d6444bf`

| Miss | Cause | Entry | Before | After |
|---|---|---|---|---|
| Stalls and repeated bytes | A slow etcd fsync made nodes report that they were not ready | `saturation.md` | 54.9 s at 200 sites | 25 to 31 s |
| API workers | Interpreter time, and uploads that all ended together | `data-path.md` | 0.50 core-seconds | 0.35 |
| Core workers | Packed copies, and products with zeros | `inference-speed.md` | 0.65 core-seconds | 0.56 |
| Memory | Answers, TLS buffers and malloc arenas | `data-path.md` | 1.9 to 3.1 GB | 1.5 to 1.8 GB |
| 500 steps | The earlier pair was cold, and shared 16 CPUs with the sites' answers | | 2.3 against 1.4 | 1.23 against 1.23; 1.6 and 1.8 against 1.4 on another machine |

What remains of a core-second at 50 sites, from one profile: 0.32 in the products and their quantization, 0.10 in the API workers'
interpreter, 0.14 in socket copies, hashing and coding, and 0.06 in etcd. Preparing and publishing a round cost all nodes a few
core-seconds at any size, which is why small bursts miss the target. The next steps are small: about 0.01 core-seconds each, by estimate,
for cheaper thread hand-offs, for fewer etcd reads, and for fusing the range check into the probe pass.

## Checking the failover figure

Only a node that has started to publish reaches the crash point `after_round_sealed`, and the benchmark rejects a run whose fault was
not injected. From the kill to publication took 1.17 and 1.34 s, inside a `publish_s` of 1.20 and 1.38 s.

## Release 0.2.0

The figures that `docs/performance.md` gave for that release. "Coframe" is 0.2.0.

### Targets

| Target | Measured | Result |
|---|---|---|
| `round_s` a sixth of Flower's at 80 MB | 0.15, 0.37 and 0.33 of it; the first is against a slow Flower run | Missed |
| `round_s` a third of version 0.1.0's | 0.63 of it (medians) | Missed |
| 0.5 core-seconds a delta | 0.74 to 0.94 | Missed |
| 1.5 GB of RSS a node | 2.1 to 2.2 GB | Missed |
| `burst_s` within 1.5 times the roofline | 4.9 to 6.6 times | Missed |
| With `exact`, no slower than 0.1.0 | `burst_s` 1.02, 1.04 and 0.96 times | Equal within the noise |
| A `full` site uploads 15 MB; a `small` one 2.5 MB | 15.13 MB; 2.503 MB | Missed by under 1% |
| Five nodes store 30 MB for a `full` site | 25.2 MB | Met |
| 99% of the exact encoding's improvement | 1-step: `full` 99.9%, `small` 99.6%. 5-step: 100.3% and 98.0% | Met, except 5-step on `small` |
| 97% of it with 3 sites on real logs | 102% over nine pairs, which range from 43 to 181% | Met on average |
| Uneven links: `overhead_s` half of 0.1.0's | 0.58 to 0.70 of it | Missed |
| Uneven links: first byte to verdict a quarter of 0.1.0's | 0.16 of it | Met |

### A round of 50 sites

Each cell lists all three runs.

| System | `round_s` | `burst_s` | Last receipt, s | Core-seconds a delta | Peak RSS a node, GB | Upload, MB |
|---|---|---|---|---|---|---|
| **Coframe** | **4.5, 5.3, 5.5** | 4.2, 5.0, 5.1 | 0.7, 0.9, 1.1 | 0.74, 0.88, 0.94 | 2.17, 2.11, 2.12 | 13.4 |
| Coframe, `exact` | 8.9, 8.1, 8.0 | 8.6, 7.8, 7.6 | 6.9, 5.8, 6.3 | 1.49, 1.44, 1.36 | 1.66, 1.75, 1.73 | 89.4 |
| Coframe 0.1.0 | 8.7, 7.7, 8.3 | 8.4, 7.5, 8.0 | 6.3, 6.0, 6.3 | 1.56, 1.41, 1.32 | 1.78, 1.74, 1.73 | 91.7 |
| Flower, 80 MB | 29.0, 14.3, 16.3 | 7.5, 5.9, 7.5 | | 0.61, 0.41, 0.33 | 18.6, 18.3, 18.2 | 80 |
| Flower, 6 MB | 1.1, 1.1, 1.1 | 0.4, 0.4, 0.5 | | 0.03, 0.03, 0.03 | 1.53, 1.50, 1.54 | 6 |

Coframe alternated with Flower, and its replay matched. `exact` alternated with 0.1.0 on another machine of the same kind, without replay,
with audits verified in threads instead of processes, and with a slower prover. Compact rounds of slightly older code still took 6.1 to 8.1 s.
So the difference between the first two rows is not from fewer bytes alone; that of the last receipt is.
`compact-delta.md` separates the changes.

### Where the time goes

The round is limited by CPU, and more than half of that is the sites' own answers to the audit. Core-seconds for each delta during `round_s`:

| Processes | Coframe | `exact` | 0.1.0 |
|---|---|---|---|
| Sites: upload, answer, apply the update | 0.71 to 0.85 | 0.94 to 1.00 | 0.83 to 1.00 |
| Core workers and audit processes: audit, gates, sum, publication | 0.32 to 0.40 | 0.45 to 0.50 | 0.50 to 0.57 |
| API workers: receive, hash, replicate, write | 0.14 to 0.18 | 0.58 to 0.63 | 0.54 to 0.64 |
| etcd | 0.04 to 0.05 | 0.06 to 0.07 | 0.06 to 0.07 |

Publication takes 0.35 to 0.37 s after the last verdict, and the 10.6 MB update reaches the sites in another 0.3 to 0.4 s. A site's answers
take longer with more local steps, so a round of 500 steps closes later than these.

### Roofline

`benchmarks/rounds/roofline.py` measures the limits before each run, with all 16 CPUs at once.

| Resource | Limit | Work for each delta |
|---|---|---|
| Disk, direct write and fsync | 2.0 to 3.1 GB/s | 20 MB |
| Loopback TCP | 9.7 to 10.1 GB/s | 13 MB from the site, 13 MB between nodes |
| AES-GCM | 27 to 32 GB/s | Those bytes, at both ends |
| BLAKE3 | 33 GB/s | 13 MB |
| Memory copy | 25 to 30 GB/s | The 82 MB sum |
| int16 matrix product | 524 to 629 GMAC/s | 3.5 GMAC for the gates |

Each node also applies, hashes, validates and stores the revision. The roofline is the longer of the disk's time, 0.4 to 0.6 s, and the CPUs'
time, **0.8 s**. It leaves out the audit's computation on both sides, which is two thirds of the measured CPU time. With `exact` the disk
decides, at 3.0 to 3.3 s.

### Bytes

500 steps, 3 sites and 5 nodes (`close_round.py burst --sites 3 --set quorum=2 --set node_count=5 --set local_steps=500`), one round.

| Preset | Payload | With `exact` | Upload, audit included | Stored on all nodes |
|---|---|---|---|---|
| `full` | 6.3 MB | 82.0 MB | 15.13 MB | 25.2 MB |
| `small` | 0.14 MB | 0.62 MB | 2.503 MB | 4.2 MB |

### What rounding costs

The decrease of the held-out feature ratio with the compact delta, as a share of that with the exact one. Both pools of a pair have the
same genesis, sites and batches, and 500 steps (`benchmarks/model/delta_encoding.py`).

| Pool | Pairs | 1-step | 5-step |
|---|---|---|---|
| `full`, 4 sites, 4 rounds | 1 | 99.9% | 100.3% |
| `small`, 10 sites, 10 rounds | 3 | 100.5, 99.5, 98.8% | 98.9, 97.9, 97.4% |
| `small` on real logs, 3 sites, 10 rounds | 9 | 102% in total; 43 to 181% | 101% in total; 97 to 108% |

On the real logs each site has one episode. The seed alone changes the exact pool's 1-step improvement by up to a factor of 1.9, so nine
pairs cannot resolve a loss of a few percent.

### Uneven links

20 sites with uplinks drawn between 3 and 1,000 Mbit/s, 6 of them straggling, and the leader killed at peak traffic. This is one cold round of
40 steps, without replay, on a heavily loaded machine; the systems did not alternate. The floor is the time that the sites' own links and
answers need (`benchmarks/rounds/link_floor.py`).

| System | `round_s` | `overhead_s` | Its floor | First byte to verdict, p99, s |
|---|---|---|---|---|
| Coframe | 51, 50, 50 | 23.5, 21.9, 21.9 | 21.5, 20.2, 20.1 | 40, 39, 38 |
| Coframe 0.1.0, two runs | 262, 257 | 37.9, 33.4 | 33.9, 32.3 | At least 248, 246 |

The audit's answers have 7.4 MB, which take 20 s at 3 Mbit/s.

## Release 0.3.0 at `c2fbc45`

`round_s` was 3.7, 3.6 and 3.4 s, alternated with 0.2.0 (`6a3b266`; 6.2, 5.9, 5.4) and Flower (22.7, 15.0, 15.1). `baseline` was not rerun.

| Target | Measured | Result |
|---|---|---|
| `round_s` a sixth of Flower's at 80 MB | 0.16, 0.24 and 0.23 of it; the first is against a slow Flower run | Missed |
| `burst_s` within twice the roofline | 3.3, 3.1 and 2.7 times | Missed |
| 0.3 core-seconds a delta, set for separate machines | 0.46 to 0.50 during `round_s` | Missed here |
| 1.5 GB of RSS a node | 2.0 GB | Missed |
| A `full` site uploads 9 MB with 500 steps, and 6.5 MB in a large pool | 8.51 MB; 6.73 MB | Met; missed |
| It downloads 6 MB | 5.6 MB | Met |

| System | `overhead_s` | `publish_s` | Core-seconds a delta, training time included |
|---|---|---|---|
| `c2fbc45` | 2.65, 2.74, 2.55 | 0.31, 0.34, 0.32 | 0.87, 0.87, 0.84 |
| 0.2.0 | 5.05, 4.87, 4.43 | 0.38, 0.43, 0.38 | 1.05, 0.99, 0.90 |

The last column counts the nodes' whole round. Only `c2fbc45` ran with replay. The same 0.2.0 had taken 4.5 to 5.5 s on another machine
of this kind, against 5.4 to 6.2 s here, so only alternated runs are comparable.

### Replay at `c930f3b`

`benchmarks/rounds/replay_speed.py` with 1,000 `small` deltas of 8 steps: the replay on 4 cores and one node on 4 others, on an otherwise
idle machine, alternated.

| Release | Upload a delta, MB | Wall time, s | Replay's core-seconds | Node's core-seconds |
|---|---|---|---|---|
| 0.1.0 (`8aef05b`) | 3.56 | 20.4, 18.8, 16.4 | 56.7, 52.7, 46.4 | 15.0, 13.6, 12.5 |
| `c930f3b` | 1.62 | 16.6, 17.0, 15.3 | 63.0, 64.5, 58.0 | 12.4, 12.7, 9.3 |

Replay is 1.1 to 1.2 times as fast as in 0.1.0, against a target of 4, and takes 1.1 to 1.25 times its core-seconds. Release 0.2.0 took 1.6
times (`replay.md`); it was not rerun.

### 400 `small` sites at `c930f3b`

One step, one cold round, 3 nodes and all sites on 32 virtual CPUs, without replay: `round_s` was 9.6, 8.8 and 8.1 s. A site cost the nodes 0.22, 0.22
and 0.21 core-seconds, uploaded 1.17 MB and downloaded 73 kB. The paired runs of 4,000 sites failed before they started, in the disk
measurement, which was set to write 100 GB. It now writes at most 10 GB; the pair was not repeated.

## Release 0.3.0 at `6114343`

`round_s` was 2.96, 2.81 and 3.07 s, alternated with 0.2.0 (`6a3b266`, without replay: 5.06, 6.35, 5.05) and Flower (80 MB: 22.4, 13.6, 13.8).

| Target | Measured | Result |
|---|---|---|
| `round_s` a sixth of Flower's at 80 MB | 0.13, 0.21 and 0.22 of it; the first is against a slow Flower run | Missed |
| `burst_s` within twice the roofline | 2.4, 2.6 and 2.8 times | Missed |
| 0.3 core-seconds a delta, set for separate machines | 0.36 to 0.40 during `round_s` | Missed here |
| 1.5 GB of RSS a node | 1.14 GB | Met |
| Answers in 1 CPU-second, verified in 25 ms, with 500 steps | 0.49 to 0.57 s; 18 to 23 ms | Met |
| Training and committing 500 `full` steps cost at most 15% more than in 0.2.0 | 2% more (medians) | Met |

A sixth of Flower's usual 13.7 s is 2.3 s. Nodes and sites use 37 to 40 core-seconds, which is already 2.3 to 2.5 s of the 16 CPUs, so the target needs
less CPU time as well as less idling.

| System | `overhead_s` | `publish_s` | Core-seconds a delta, training time included | Fall in the machine's `MemAvailable`, GB |
|---|---|---|---|---|
| `6114343` | 1.64, 1.92, 1.86 | 0.33, 0.30, 0.34 | 0.77, 0.61, 0.68 | 52 |
| 0.2.0 | 4.02, 5.16, 4.01 | 0.38, 0.34, 0.37 | 1.00, 0.96, 0.81 | 36 |

### Against `baseline`

Alternated with `f22e456` on a second machine of the same kind, both without replay. There are only two pairs: the benchmark's 600 s limit
ended the third `baseline` run after 112 s.

| System | `round_s` | `burst_s` | Node core-seconds a delta | Peak RSS a node, GB | Upload, MB |
|---|---|---|---|---|---|
| `6114343` | 2.55, 2.36 | 2.26, 2.08 | 0.33, 0.31 | 1.16, 1.13 | 8.2 |
| `baseline` | 10.30, 10.22 | 9.74, 9.84 | 1.54, 1.49 | 2.89, 2.64 | 91.7 |

These rounds of `6114343` are 17% shorter than the published ones. Both the machine and the replay differ, and Flower did not run here, so they
do not count toward its target.

### Bytes

A `full` site with 500 steps uploads 8.51 MB and downloads 5.61 MB, which meets the targets of 9 and 6. With `rounding_step` 4 it uploads
7.15 MB, which misses the aim of 6.5. The first ran at `4ecff1a`, as did `small`, and the second at `b66b98e`. A workload has no key for the step, so a
wrapper set `rounding_quarters` to 16 in `PoolSpec.build_recipe`. The `small` upload was 2.36 MB, against 2.15 in the previous single run; the cause was not examined.

### Training and committing

CPU-seconds from each commit's `benchmarks/audit/costs.py`, with 7 processes on 32 otherwise idle CPUs. The six `full` runs of 500 steps ran at the same
time. The others ran in sequence beside them, `6114343` first, and did not alternate.

| Setting | `6114343` | 0.2.0 | Answers after a restart | 0.2.0's answers |
|---|---|---|---|---|
| `full`, 500 steps | 90.3, 90.1, 90.8 | 86.4, 88.6, 89.6 | 13.3, 14.0, 13.9 | 13.9, 14.6, 14.2 |
| `full`, 40 steps | 8.9, 9.3, 8.8 | 7.9, 6.9, 6.9 | 1.3, 1.3, 1.4 | 0.4, 0.5, 0.4 |
| `small`, 500 steps | 2.3, 1.8, 1.8 | 1.3, 1.2, 1.2 | 1.8, 1.1, 1.1 | 1.5, 1.2, 1.2 |

The two short settings cost 29% and 50% more than in 0.2.0, above the 15% that was set for `full` with 500 steps. Page faults of the new in-memory
trace are one suspect; the cause was not isolated.

## Release 0.3.0 at `9bcabdd`

The upload order changed after `6114343`, so the 50 sites ran again on a fresh machine of the same kind. `docs/performance.md` has these runs. Its
figures for Flower at 6 MB and for the machine's memory are still those of the runs at `6114343`. The time limit excluded 0.2.0's second run.

| `round_s`, in the order of execution | Flower, 80 MB | 0.2.0 (`6a3b266`), without replay | `9bcabdd`, replay matched | Share of Flower's | `burst_s` over the roofline |
|---|---|---|---|---|---|
| First | 32.63 | 5.60 | 2.52 | 0.08 | 2.4 |
| Second | 14.34 | Not run | 2.77 | 0.19 | 2.8 |
| Third | 15.02 | 5.27 | 2.78 | 0.19 | 2.5 |

A sixth of Flower's round is still missed, except against its first run, which was again its slowest. Twice the roofline and 0.3 core-seconds
a delta (0.33 to 0.36) are missed too. The median is 6% below that of `6114343`, which itself differed by 17% between two runs of the benchmark,
so this shows no effect of the upload order.
