# An audit of a third of the bytes

## Problem

With 500 steps, the audit was 57% of a `full` site's upload, and 19 of the 23 s after the last receipt. The answers took 8.45 MB and 10 CPU-seconds,
and verifying them over 100 ms. The targets were 2.35 MB, 1 s and 25 ms at the same check counts. [The trace in memory](audit-memory.md) has the site's time.

## What each change gains

Each change has its own fields of the answers, so its gain is the difference in those. `full`, 500 steps, kB.

| Change | Fields | Version 2 | Version 3 |
|---|---|---|---|
| One input check for each operand | Columns, seeds and Merkle nodes | 4,534 | 1,330 |
| Ligero's linear test on the mixtures | Mixtures | 2,518 | 221 |
| Strips in chunks, as residuals from an interpolation | Strips | 797 | 365 |
| Unchanged | Histories, circuit views and the rest | 737 | 720 |

That is 2.64 MB, and misses the 2.35 of the prototype. The prototype's plan had lost the 40 block checks, about 190 kB, which refuse small changes of the whole
delta. Repeated checks of large entries ([influence](audit-influence.md)) add about 50 kB, and the code's rate 45 kB. What is left has no large part: an opened column
needs 32 bits a cell, and 1,100 places among 26 million leaves need 14 nodes each.

## Input checks

Version 2 checked 67 inputs of a matmul with 3,072 inputs and 64 outputs, to stop a fitted mixture. But 64 forged hidden units give the same false output, and
no input check sees them. Refusals of 300 on `full`, with `forward2` halved in 25% of the steps:

| Route | 67 input checks | 1 input check |
|---|---|---|
| Fitted mixture | 300 | 49 |
| Forged units | 43 | 51 |

So the checks improved the table, and not the forger's best choice. On `small` the fitted mixture fell from 299 to 289, and the prototype measured 289 to 294 for
forged units. Those now reach 300, because they make spikes. [Further input checks](audit-verifier.md#input-checks) later restored the 299.

## The code's rate

| Rate and queries | False product passes | Bytes, kB | Transforms and hashes in answer 0, s |
|---|---|---|---|
| 1/16, 2 | 1/64 | 178 | 0.16 |
| **1/8, 3** | 1/64 | 221 | About 0.08 |
| 1/4, 6 | 1/64 | About 320, calculated | About 0.04, calculated |

The times are for 40 steps on a loaded machine, where the encoding had been 45% of all answering. Two 31-bit primes would transform about three times as fast, but the
factors that combine the claims derive from the claims, and a site could try 2³¹ sets. A floating-point field of 50 bits cannot hold a claim.

## The verifier

The circuit views, the opened columns, the strips, the Merkle paths and the mixture queries are now native, with one instance in each SIMD lane. Version 2 shares all but the strips and
the queries. On a loaded machine, a batch of 8 Rice codes for each load took the strips from 4.1 to 2.5 ms, the native Merkle walk took 2.6 to 0.9 ms, and summing the strips' rows before any
field product took the mixtures from 5.4 to 3.5 ms.

On an AVX2 machine, verifying fell from 94 to 47 ms, and from 167 to 76 ms with 11 runs at once. That misses the target. With AVX2, BLAKE3 takes 25% of the time, the interpreter and NumPy 37%, the strided reads of weights 7%, and no other function over 4%. Two
steps remain, and we tried neither: the plan and the per-matmul checks in C, and AES in place of BLAKE3 to expand the shares, which changes the format.

## What failed in the prototype

| Idea | Why |
|---|---|
| Challenge before the payload is saved | A forger sees a failing seed and withholds its payload: a free draw in every round |
| Two exchanges | About 0.4 MB more |
| Fewer distinct steps | 99% still needs 17 steps, or 1.6 MB of plain mixtures |
| 16-bit mixtures | They miss errors that are multiples of 2¹⁶ |
| 64 shares, or 16-byte digests | About 50 kB each, for four times the seed expansion or half the collision resistance |
| Lower check counts | 1.81 MB, but 2% of the weights with few false gradients fell from 110 refusals to 79 |

## Against the tables of version 2

These rows came out more than two standard errors lower. `full`'s cell at the limit of its range now has the same effect as the one within both limits, 15% of the delta, because the
warm-up shortens the reach of 40 steps.

| Row | Version 2 | Version 3 | Forgery with the same effect |
|---|---|---|---|
| Fitted mixture in 25% of the steps, `full` | 297 | 37 to 49 | Forged units: 37 to 51 |
| The same on `small` | 299 | 289 | Forged units: 289 to 294 without spike draws, and 300 with them |
| 1 cell of each strip at its limit, `full` | 299 | 1 | Within both limits: 1 |
