# A review of the audit of format version 3

A language model that did not write the audit read its code and ran forgers against the real verifier. This is no outside cryptographic review, and
no proof. The forgers are in `testbed/forgers/claim_forgeries.py` and `tests/audit/test_false_claims.py`. Unless a line says otherwise, a rate is the refusals
in 300 challenges of one run: `small` with 500 steps, or `full` with 40. `python -m benchmarks.audit --sections detection-small --filter adaptive` repeats
the rows that the threat model quotes.

## The one fault: products of two columns in one seed tree

A product check has the error e · g · h, with the hidden shares g and h of its columns. The prover can add any a · g + b · h + c. If both columns have one
tree, then g = h, and 2³¹ · h · (h − 1) is 0 modulo 2³² for every h. That happens in two places, neither in the default architecture:

| Product | Forgery | Before | After |
|---|---|---|---|
| A variance of the `whitening` loss | All 64 lowered by 16, in all 40 steps of the tests' model. The delta moves by 130%. | 0 of 30 refused | 300 of 300 |
| The gradient of weight (i, i) of a predictor of depth 0 | 2³¹ added in every step | Passed although its check was drawn | Refused |

| Option | Result |
|---|---|
| Check a square modulo 2³³, which a tag modulo 2³² determines | Finds the error in half of the checks. It changes the answers' bytes, and does not cover two columns. Not built. |
| Give each tensor of a group its own tree | The circuit proof needs one tree for a unit. Not built. |
| **Confine such a product to 2³¹ values** | No byte changes. An honest run fails only from an RMS of 4; the largest latent RMS in four configurations of 1,500 steps was 1.28. |

A forger whose true product is outside that range can still claim the value that differs by 2³¹. An error of 2³⁰ is found in half of these checks.
Version 2 has the same fault, and keeps it, because its verdicts must replay.

## Bounds that were worded too widely

The formulas held, but not for everything that the threat model applied them to. It now states each limit.

| Wording | Counterexample | Refused | Stated |
|---|---|---|---|
| One operation, in a share of the steps and units | One false mixture entry fits a false value in every output unit of `forward2`, in every step | 67 on `small`, 4 on `full` | 300 |
| The same | A run of 1 step, where the gradient checks reserve most trees of the narrow groups; 10% of the columns, 200 plans | 55%, and 82% with 2 steps | 93% |
| All gradients of 2% of the weights | Errors of 2³¹, and 10 valid steps whose large entries take the checks meant for them | 237 | 292 |
| Submitted values of a share of the weights | The histories are chosen after the cells, so this needs only a few false entries in each | 11 | 292 |
| An outlier step | The forger clips the sampled entries of its spike, and corrects later ones so that each momentum keeps its sign | 115 to 238 for factors of 8 and 16 | 299 |

One false hidden unit has the same effect as the false mixture entry, at the same rate: 72 and 3. So one input check for each operand gave that
forger nothing new, up to the int16 range of a unit. A mixture entry has no such range: an offset of 128 moved the delta of `full` by 185%, and was refused in 3.
That takes four saturated units otherwise.

## The mixture proof

Each proof was verified at every one of the code's 256 points, on the tests' model, so these shares are exact. A draw queries three points.

| Forgery | Passing points | Passes a draw |
|---|---|---|
| A false claim, with the true product | 0 | 0 |
| A false claim, with a product that keeps the most true values | 63 | 1.5% |
| A row that is no codeword, and that no query reads | 32 | 0.2% |
| Two mixtures at alternate points, either of which the prover then proves | 128 | 12.5% |
| An entry beyond int32, fitted to one strip | All for that strip; 0 for another strip, or for its own input check | |
| The prime in place of 0, in the combination, the product or a column | 0 | 0 |

Guessing the hidden share passes 6.25% of the draws, so only two mixtures do better. They help only if a fitted mixture exists, and where that
has at most half of its entries false, it passes half of the draws by itself. One false proof covers every matmul of its draw, where guessing needs one share for each group. That matters only to a forger of several
operations at once. With the real verifier, the best false product for a zeroed matmul failed the `mixture` check. Removing any one of six conditions from the
proof's verifier fails a test.

## What was read and found sound

- **Order.** The seeds derive from the round secret, the signed commitment and the stored answers, and a node gives a seed only after the previous answer is
  recorded. So a site cannot try several. The trace root precedes the coefficients and cells; histories and mixture roots precede the units, steps and row factors; terms, claims,
  proofs and circuit commitments precede the shares and points. Only the claim factors (64 bits, within one answer's timeout) and the parity matrix (96 bits) come from hashes
  that the prover can repeat.
- **Strips.** No check reads a closed chunk. A residual that wraps to the committed int16 cell fails the range check. Only a weight next to the saturation at ±8 can wrap
  within the range.
- **Draws.** Six extreme patterns of histories, with 1 to 10,000 steps, removed no uniform check, overflowed nothing, and stayed within the column bound.
- **Warm-up.** Its steps are drawn like the others, and their strips must be within 2⁻¹² of the starting weights.
- **Hiding.** No tree is opened for two units or steps, or both opened and disclosed. Each mixture entry has its own blinding word, also when two matmuls read one tensor. A step has
  one mixture however often it is drawn, and its proofs and code columns are functions of that and of strips. A closed column's digest has a salt that is never sent with its whole tree. The
  site's secret is new for each training run. The digest of a closed chunk has no salt, which discloses only a bias that is alone in its chunk.
- **Malformed answers.** 3,989 mutations of single fields, at all three instruction sets and 822 of them under the address and undefined-behavior sanitizers, raised only
  `AuditError`. None in the last answer passed. 65 in the first two did, in fields that are sampled: histories, product terms and the draws' commitments. The slowest took 0.11 s
  without sanitizers, against 0.03 s for the valid transcript.
- **Time.** Valid decoy steps raised the verifier's time on `small` from 42 to 69 ms, on a loaded machine, and the answers from 2.0 to 3.0 MB. Unusual bit counts cost
  under 15 ms of compilation.

## What gave a forger nothing

Decoy steps or larger false entries made the forger that follows the true gradients easier to find: 199 to 269, against 131. Longer runs of movement from one false
gradient did too, once the entry approached the decoy's: 22 of 300 for 50 steps. For 22, 28 and 33 steps, 22, 29 and 25 of 1,000 audits refused. Hiding a spike failed in a run of 40
steps (300), where each step gets several gradient checks.

## Second review

Another language model, which wrote none of it, then reviewed [the AES shares, the Toeplitz hash, the repeated input checks and the verifier in C](audit-verifier.md).

| Fault | Evidence | Fix |
|---|---|---|
| The repeated input checks took the seed trees of outlier entries, which have one attempt. The outlier step's own draws took most. | On `small`, a lone outlier entry was checked in 103 of 300 plans, against 178 without them. A jump in one step of 1% and 2% of the weights was refused in 177 and 231. | They are drawn last: 178, 216 and 273. No forger of the catalog is that narrow and that large, so its rows had moved by only 5. |
| With `step_draw_count = 1` no draw may be opened. The C verifier accepted, and the NumPy one raised `ValueError`. | Random policies | The NumPy verifier accepts. |
| An answer of 1 to 3 bytes at an unaligned address raised `ValueError`. | Reading | It is refused. |

Twice as many trees for those groups gave only 124 of 300: the guess that other steps took the trees was wrong. Histories can now move a repeated input check,
but only from the rows of sampled cells. The fitted mixtures are still refused in 299 or more.

Both verifiers were compared check by check, and then on these transcripts, the C one on a random instruction set. They named the same check or both accepted, apart from the fault above.

| Transcripts | Count |
|---|---|
| Each of the catalog's 173 forgers on `small` with 40 steps, and one of each of its 19 classes on `full` with 10 | 576 |
| Random models, policies, run lengths and histories, with a delta that follows them, or honest | 1,107 |
| A boundary value in one of 13 stages of the prover, all but one before their digests, on `small`, `full` and random models | 1,612 |
| A boundary value in the committed trace | 610 |
| A false claim with the product that keeps 63 of 256 points, at one opened draw. 36 passed, and 30 are expected. | 2,000 |
| The first four kinds again, under the address and undefined-behavior sanitizers | 692 |

Read and found sound: no pair of a seed and an AES input serves twice, because the labels of tensors, tapes and products are disjoint and the secret and the key are new in each
round. The Toeplitz hash is linear over GF(2), like the messages, and its keys follow the commitments to all wires. A repeated input has its own tree, which no closed draw discloses.

## What stays unproved

- Hiding assumes that AES with a public key is a random permutation.
- The proximity argument for three queries at rate 1/8 rests on correlated agreement up to the Johnson bound, in a field of 64 bits. It was tested with the forgers above, and not derived again.
- A false field element can in theory fit 1.4 outputs, and choosing which entries to falsify can save a few more. No lattice search was run.
- The circuit proof's soundness and zero knowledge were read, and not attacked beyond the existing tests. So were the native kernels of the prover.
- Digests have 160 bits, so a collision costs 2⁸⁰ hashes within one round.
- Histories, strips and covariance strips are disclosed by design. That they show no frame is a measurement with known decoders, and this review ran no new one. With `relu`,
  a unit that one example activates makes a history entry the product of one feature and one gradient.
- No sampled audit bounds the effect of a few false values, as the rates of 1% above show.

## The argument for the mixture proof

The symbols and the numbered checks are those of the [specification](../docs/formats/audit.md#mixture-proof).

**Soundness.** This is an argument, not a proof. The root is fixed before the second seed selects γ and the units, and the proof before the third
seed selects the points.

- If the committed rows are codewords and a claim is false, then check 2 forces a false q, except with probability 2⁻⁶⁴ for each set of claims that the
  site tries. A false q agrees with the true one at fewer than 2k of the 8k points, so it passes with probability below (1/4)³ = 1/64.
- Otherwise, by correlated agreement (Ben-Sasson, Carmon, Ishai, Kopparty and Saraf, 2020), a u that agrees at more than √(1/8) of the points
  comes from one of a few mixtures that the root fixes. Less agreement passes with probability at most (1/8)^1.5 = 0.044. Two mixtures
  share under 1/8 of the points and a share s passes with probability s³, so a choice among several gains almost nothing over the best one.
- Both rates are below the 1/16 of guessing the hidden share, and the site must choose between them in answer 1. So the proof lowers no bound.
- Entries that no slot queries have no range check. One false element has 64 bits, and a chosen output costs 32 of them and about 14 for check 1. So in theory
  one false entry fits 1.4 outputs of a matmul, and not 1.

**Hiding.** Every value here is a function of m and of strips. Each entry of m has its own uniform blinding word, which appears elsewhere only under a
mask. So even all of m is independent of the batch, and the proof needs no hiding of its own.
