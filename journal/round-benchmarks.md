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
