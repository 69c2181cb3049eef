# The verifier in C, and cheaper answers

## Problem

Verifying a `full` audit of 500 steps took 38 to 50 ms, against a target of 25. It made 9,000 Python calls, so a node ran it in three child
processes of 180 MB, which also copied and decoded each payload again. In a profile of `small` with the AVX2 kernels, BLAKE3 was 36%, the interpreter and NumPy
35%, and the hash of the circuits' constraints 6%. One row of the threat model had also fallen below the rule for weaker detection.

Shares of a profile below are from a machine at a load of 45 to 100, where the same run varied by a factor of two.

## Input checks

A fitted mixture of a matmul with 128 inputs and 64 outputs has half of its entries false. With a quarter of the steps forged, one input check refuses
1 − (1 − 1/4 · 15/32 · 1/2)⁵⁴ = 96.2% of the audits, two 99.4% and three 99.8%. So version 2's count is back for matmuls of at most 256 inputs. On
`full` none of those narrows, and its answers have the same size as before.

| `small`, refusals of 300 | One check | Three | Forged units |
|---|---|---|---|
| Fitted mixture in 25% of the steps, lowest of 15 variants | 289 | 299 | 300 |
| One false mixture entry in every step | 67 | 162 | 72 |

The price is 0.2 MB of a `small` audit. These checks draw their seed trees last, because they [first displaced those of outliers](audit-review.md#second-review).

## The verifier

| Option | Result |
|---|---|
| Batch the NumPy calls across matmuls and groups | Not built. The plan alone is 5 ms of short calls, and each call hands the GIL to another thread. |
| Move only the plan and the strips to C | Not built. It leaves the mixtures, the products and the glue, an estimated 8 ms. |
| **One native call, and NumPy after a refusal** | With 2, 4 and 8 threads an audit took 27.5, 27.9 and 27.5 ms of CPU, against 28 with one and 47 in NumPy. |

The native verifier returns only the name of the first failed check. The NumPy verifier then runs, and its outcome counts. So no message exists twice, and a wrong
refusal in C costs only time. A wrong acceptance would be a hole. Against that, every transcript of `tests/audit` goes to both verifiers, which must name the same check. With
the existing tests, coverage showed every line run, but four conditions that had never refused; `test_native_verifier.py` has a transcript for each, and for each part of a mixture proof.

The child processes are gone. Version 2 has only the NumPy verifier, so a node verifies one such audit at a time until its pool is upgraded.

Python still compiles a circuit for each new set of bit counts, in about 7 ms. 200 `small` sites needed 37.

## Two changes of the format

| Change | Work before | After |
|---|---|---|
| Shares and tapes from AES with a public key | 37 MB of BLAKE3: about 13 ms with AVX2, calculated | 5 ms with AES-NI and 3 with VAES, by profile |
| A Toeplitz matrix hashes the constraints | 2.7 MB of derived matrix, and 2.8 ms of parities | 84 kB of keys, and 1 ms of carry-less products |

A key for each seed would need 85,000 key schedules in an audit. With one public key the 16 seeds of a tree are 16 independent blocks. AES(x) ⊕ x is correlation robust if
AES is a random permutation: q blocks of hidden shares and p guesses succeed with probability about p · q / 2¹²⁸. An audit has q near 2¹⁷, and the key is specific to the site and the round.
Soundness needs no property of the expansion, because the tree's digest fixes the seeds.

For a wire other than 0, the map from its key to the 96 parities is triangular and so onto. A false constraint therefore survives with probability 2⁻⁹⁶, as with a dense matrix.

The portable AES uses tables, and takes half of a portable verification of 200 ms. We wrote no variant for the AES instructions of ARM, because we could not test it.

Unrolling the AES rounds removed eight register moves from each, with no gain that we could measure. Left as they are: the strided reads of the weights (11% on `full`), the Rice codes (10%) and
BLAKE3 (14%). A transposed copy of the weights would halve the first, for 38 MB.

## Result

CPU time on one thread of an idle AMD EPYC with AVX2 and VAES. Each figure is the range of three alternated runs, and each run the median of five audits.

| Setting | Verify before, ms | After | Three answers before, s | After |
|---|---|---|---|---|
| `small`, 500 steps | 35 to 36 | 11 | 0.17 to 0.20 | 0.14 to 0.16 |
| `full`, 40 steps | 40 to 43 | 16 to 17 | 0.23 | 0.19 |
| `full`, 500 steps | 43 to 45 | 18 | 0.58 to 0.60 | 0.49 |

At a load of 70 to 100 and without VAES, the last row's verification fell from 67 to 32 ms, and its answers from 0.94 to 0.78 s.

## The answers

We expected to prepare much before the upload, and found almost nothing: every large part depends on a seed. What a site can prepare is checkpoints.

| Change | Gain by profile, `full` |
|---|---|
| The Toeplitz hash, and the pads summed in C | The circuit proofs fell from 20% to about 8% of 40 steps |
| The mixture proof's row sums in C | 6% of 40 steps |
| A checkpoint every 14 steps, and not every 20 | A fifth of the strips' replay with 40 steps, for 160 MB |
| Four times as many checkpoints of the three narrow layers, and half tiles | 15% of the replay with 500 steps, for 60 MB |

The narrow layers had two fifths of the multiplications, and we expected more. But a step's operand must be unpacked while any strip needs it, and that stayed at 19% of the time.
Seven checkpoints of every layer would halve the multiplications, but a site with 4 GiB has no room for them.

One profile showed 0.35 s for 500 steps. It counted only the calling thread, and the trace had kept the four threads of its training.
