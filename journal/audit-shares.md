# Smaller audit answers: 16 shares for each column

## Problem

With a 2-bit delta, the answers were the larger part of an upload: 12 MB on `full` and 4.6 MB on `small`. They had to fit
in about 9 MB and 2.35 MB. At the same time the network grew from 6 layers to 8, about 200 scattered weight histories had
to be added ([audit-bounds.md](audit-bounds.md)), and no detection rate was to fall.

One version 1 transcript, in kB. `full` has 40 steps and starts from random weights.

| Field | `small` | `full` |
|---|---|---|
| Circuit views | 1,759 | 1,723 |
| Shares, with their seeds and digests | 1,374 | 3,161 |
| Merkle nodes | 616 | 1,319 |
| Histories and mixtures | 577 | 3,027 |
| Strips | 181 | 915 |
| Terms and step roots | 90 | 109 |

The common cause is weak checks. With two shares, a false sum is found with probability 1/2, a false circuit with 1/3
and a false product with 1/4, so every certain detection pays for 2 to 4 openings and their Merkle paths.

## Options

Only the chosen row was built. The other sizes are calculated for `small`, with 6 layers unless stated.

| Option | Size | Outcome |
|---|---|---|
| Two shares; one opening serves the circuit and both mixture checks; cheaper circuits | 3.0 MB | The gradient checks alone take 1.3 MB at 1/4 each. |
| Four shares, fresh for each column | 2.8 MB | 16 terms for each product, and the circuit proof must run twice. |
| 16 shares, fresh for each column | | 300 MB of pseudorandom output in each `full` step, more than the step itself costs. |
| 16 shares from reused seed trees, with one correction bit for each AND gate | 2.85 MB with 8 layers | |
| **The same, with all corrections hashed to 96 bits** | 2.3 MB with 8 layers | Built. It measured 2.47 MB at first. |
| A prime field, with lookups for the ranges | | About 400 bits of witness for each cell, and a fourth exchange. |
| Boolean VOLE, linked to the columns by random bucket sums | As the chosen row | The units must be known one exchange earlier, so the mixture checks cannot share them. |

Three observations made it work.

- **A mask must be fresh only among the opened columns.** About 1,800 of 2 million are opened on `small`. So 1,024 seed
  trees for each group serve all steps, and the plan draws again on a collision. The masks of a whole `small` run take
  50 ms.
- **Whoever has all seeds knows the mask, and nothing about the data.** The site can therefore supply the mask's bits for
  the boolean circuit, and prove that by disclosing all seeds in half of the draws. Such a draw costs 16 bytes a group.
- **With hashed corrections a constraint is free, and only wires cost bytes.** When the sum of an adder is known, its
  carries are XORs, so tying a value to its commitment needs one AND gate instead of 31.

## What each later change gained

`small`, 500 steps, in the order made. Each figure is from 2 to 6 audits of one run.

| Change | Answers, kB |
|---|---|
| First build: 58 draws, 28 ties, accumulator bit counts declared by the prover | 2,470 |
| 55 draws, 26 ties, the stem's range as constraints without gates | 2,380 |
| The leaky gradient without a rounding adder (a change of the model) | 2,355 |
| 54 draws, and no salt for strips | 2,320, calculated |
| 3 input columns instead of 2 where a matmul halves the width | 2,420 |
| One salt for each unit, and one circuit commitment for each draw | 2,385 |
| Digests for the mixture checks' terms, and no roots that the verifier can compute | 2,372 |

The third input column buys detection back. With 2 columns, a fitted mixture in 2% of the steps was refused 108 times in 300, against
120 in version 1, and in 25% of the steps 296 times against 299.

Rice codes of the momentum's increments take 13.2 bits for a history entry, where version 1 sent 32.

## What is left on `full`

The input checks of the three 3,072-to-64 matmuls take about 3 MB, and the mixtures 2.5 MB. The input checks keep the
detection of a fitted mixture at its version 1 rate, and do nothing else for the worst case: a forger gets the same
outputs by forging 64 hidden units, which one draw finds with probability 1%. A pool that accepts this can set
`input_check_percent` to 10, which by calculation gives 5.5 MB. We kept the default because no published rate was to fall,
and so missed the aim of 10 MB for a whole upload.

## Version 1 is a second protocol

We first meant to describe both versions by a share count. The tags, the circuit proof and the plan have too little in
common for that. `audit/version1/` keeps its challenge and proofs. The layout, the gates, the trees, the strip replay and
all checks on values in the clear are shared. 85 forged runs that release 0.1.0 answered give the same verdicts and
messages, and its `small` and `full` trace directories give the same answers.
