# Integer kernels for training and inference

## Problem

The prototype multiplied int16 values in float64 BLAS: 0.9 s for 500 `small` steps, and 19 GMAC/s. Three budgets did not
allow that. A simulation trains 1,000 sites a round, and the prover replays the training. A `full` site has 150 s for 500
steps of 5.9 GMAC each. The coordinator has one core-second for each 80 MB delta, of which probes and validation need
up to 46 GMAC.

All figures come from `benchmarks/model/model_kernels.py` or from timing single instructions, on a Zen 5 host that other jobs
kept busy (load average 5 to 190 on 32 cores). The same binary varied by a factor of two, in CPU time as well, so the
table gives the best run and `docs/model.md` gives the ranges.

## Roofline

One `vpdpwssd` does 32 multiply-accumulates, and the core can issue two a cycle: 166 GMAC/s at the nominal 2.6 GHz, more
under boost. Inference on `full` reaches 184 GMAC/s. AVX2 has half the width and needs a second instruction for the sum.

A `full` training step also reads and writes 4 bytes of weight and 4 of momentum per parameter, writes two int16 copies
and reads them back: about 490 MB. Its arithmetic takes 32 ms at the inference rate, and the step takes 65 ms. By
instruction: updates 40 ms, forward and backward products 25 ms, elementwise 2.5 ms, packing and copies 1.2 ms. Four
threads gave about 2x, under load.

## Each change

| Change | Before | After |
|---|---|---|
| Step table in NumPy with float64 BLAS, to native int16 (`small`, 500 steps, unfused) | 2.77 s | 0.164 s |
| Weight gradient, optimizer and requantization in one pass, and one native call for all steps (`small`) | 0.164 s | 0.113 s |
| The same fusion (`full`, 50 steps) | 4.9 s | 3.2 s |
| Portable C, to AVX2, to AVX-512 VNNI (`small`, same run) | 3.48 s | 0.33 s, 0.21 s |
| Blocking the AVX2 product for the L1 cache (`full`, encoding 512 frames) | 130 ms | 116 ms |

The AVX2 gain is within the noise of the host. The blocked kernel does reach the same rate on a 6 MB matrix as on one
that fits in L1 (73 against 80 GMAC/s). The unfused path stays as `StepwiseTrainer`, because forgers must change single
stages. Every variant, the NumPy one included, gave the same weights bit for bit.

## Decisions

**A small instruction set, not a hand-written step.** The audit needs the step as data, and a second copy of it in C
could drift. Python compiles the step table into instructions over fixed buffers, and C validates their shapes once.
Elementwise operations are expression trees, interpreted over chunks of 512 values. Interpretation costs 18 µs of a
193 µs `small` step, which is the most that specialized code could save. One call per step, or per run, also keeps
hundreds of simulated sites from contending for the GIL.

**Row-major tensors and packed strips.** The first version followed the prototype, with each unit's column contiguous.
That suits hashing one column at a time. The commitment instead hashes 16 columns in SIMD lanes, which needs the units
adjacent, and that is also the kernels' operand order. With this layout the commitment reads the trainer's buffers in
place, and the only transposition left is for the backward weights, inside the update's L1 tile.

**Step size by layer.** Sign momentum moves every weight by the full step, so a layer's output changes in proportion to
its input count. `full` from random weights, 1-step held-out ratio after 500, 1,000 and 1,500 steps, one seed:

| Step size of the layers with 3,072 inputs / the others | Ratio | Largest weight-gradient sum |
|---|---|---|
| 8192 / 8192, the `small` recipe unchanged | 0.77, 0.75, 0.70 | 2^32.6: wraps |
| 2730 / 8192 | 0.49, 0.42, 0.41 | 2^29.3 |
| **682 / 8192** (256 / inputs) | 0.55, 0.47, 0.42 | 2^26.3 |
| 682 / 2048 | 0.58, 0.51, 0.47 | 2^26.3 |
| 170 / 2048 | 0.71, 0.64, 0.60 | 2^26.3 |
| For comparison, `small` | 0.76, 0.70, 0.66 | 2^25.6 |

Sums were sampled in the first five steps and then every 25. The second row learns a little faster at first, but has
only a factor of 3 left before int32 wraps. The chosen rule has a factor of 26, leaves `small` unchanged, and lets both
presets share one recipe.

**`full` widens only the hidden layers.** A 16 x 16 frame has 768 values, so more than 256 features add little, and both
presets can then share the stem and the assets. A hidden width of 3,072 is the smallest multiple of 64 that gives 80 MB.

## The figures of release 0.2.0

`python benchmarks/model/model_kernels.py --threads 1 --full-steps 10`, on a heavily loaded AMD EPYC (Zen 5) host. Each range
runs from the best to the worst of three runs.

| Work, on one thread | `avx512_vnni` | `avx2` |
|---|---|---|
| `small`, 500 training steps | 0.17 to 0.18 s | 0.38 to 0.43 s |
| `full`, 10 training steps | 0.59 to 0.66 s | 1.5 to 1.9 s |
| `full`, encoding 512 frames with parent + exact delta | 43 to 46 ms | 117 to 126 ms |
| `full`, predicting 512 latents | 33 to 54 ms | 112 to 158 ms |

`python benchmarks/sites/site_threads.py` trains and commits 500 steps of `full`, which writes 861 MB. The table is for three idle
virtual machines with 8 AMD EPYC cores and AVX-512, alternating the site's `thread_count`.

| Machine | 1 thread, s | 8 threads, s | Speedup |
|---|---|---|---|
| 1 | 47.5, 45.5, 40.5 | 11.5, 10.6, 9.9 | 4.1, 4.3, 4.1 |
| 2 | 66.9, 63.3, 61.6 | 15.4, 15.1, 14.8 | 4.3, 4.2, 4.2 |
| 3 | 64.0, 64.7, 64.4 | 15.0, 17.3, 15.2 | 4.3, 3.7, 4.2 |

With only AVX2, 200 steps take 32.7 s and 9.0 s, a speedup of 3.6 (one run on an idle machine).
