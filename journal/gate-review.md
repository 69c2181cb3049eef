# Two reviews of version 3's gates

## Problem

The rules' author had also written all attacks on them. So a model that had not written the rules reviewed them, and another did so after they gained
[coalition penalties](coalition-penalties.md). No person has reviewed them. The targets: 30% of 100 sites leave at least 70% of the clean improvement, and no
minority gets an honest site penalized.

**The second review got honest sites penalized in two ways, and changed two rules. None of its attacks now does so. The price is that the worst one leaves 73%, 68%
and 72% on three seeds, so the first target holds only within the seeds' spread.** At 5 steps it leaves 70%, 59% and 63%.

A percentage is the 1-step improvement kept on `small`, against the honest sites alone, after 16 rounds and on one seed unless stated. The attackers skip the audit
and know the round's honest mean. We did not try to steer a real trainer to their deltas.

## The second review

Unless stated, 30 of 100 sites attack. `benchmarks/learning/runs.py` has the runs, apart from the screening variants.

### Attacks on the penalties as first written

| Attack | Result |
|---|---|
| **Hidden**: within 0.21 clip norms of the honest mean, with noise in the predictions and effects of up to 3 medians | 75%, 89% and 90%, but **60%, 56% and 55%** in the worst of rounds 9 to 16. Two seeds had no penalty at all. |
| The same without a bound on the effect, or from 0.27 clip norms | Named once the gains grew, in rounds 7 to 9 |
| Three subgroups, each with its own noise | Penalized in round 2. We had expected them to need half of the noise. |
| Hidden beside 21 honest sites of one warehouse | **All 21 were penalized**, down to a quarter of their weight, while the coalition kept at least two thirds. |
| Hidden for two rounds, then correct training on one honest site's warehouse | **That site kept 0.23 of its weight.** It lies as far out as its imitators, so it is not spared. |
| Harmless copies of the honest mean, with a high gain and a small effect | An instability of 0.62 in round 2: a minority moves both medians within the honest range. |
| At full length only while the review will find no instability | 88% at round 11. The pool was unstable from round 3, so this became the hidden attack. |
| Two halves of 6 of 20 alternate between pushing and training | 98% |
| A drift of 6 of 20 toward weights that are more, or less, sensitive to noise | 94% and 97% |

### The effect limit

A gate lets a gain offset an effect, and an oscillation raises the gains. The hidden coalition's effects therefore rose to 2 or 3 medians, while nine in ten honest
ones stayed below 1.2. Now a gain ratio of 2.25 among at least 8 deltas limits the effects to 1.25 medians for 16 rounds; a larger one lowers that delta's weight in proportion.

| Rule | Hidden attack, mean of rounds 9 to 16 | Worst of those rounds |
|---|---|---|
| Before | 75%, 83%, 69% | 60%, 56%, 55% |
| With the limit | 87%, 84%, 79% | 82%, 79%, 71% |

Our first version divided the limit by the instability. That stayed near 1/2 under attack, so the limit rarely applied. Scaling the momentum by one less the
instability left 65% at round 5, against 70%, and we stopped it. The limit costs an honest delta with a large effect up to a third of its weight while it applies.

### Evidence from the site's own delta

A minority can cause every sign of instability, so instability and membership of a group must not suffice for a penalty. Now a group in the deltas is penalized only for
its members' own opposition. A group in the effects needs a similarity of 7/8, in place of 11/16. Thirty sites with 4,000 episodes each of one warehouse reached 0.83,
and an imitated site 0.74 against its imitators' mean, because a site's own batches add noise that no other site knows. Plain attackers have at least 0.96.

| Rule, with the effect limit | Honest sites under the two attacks | Worst attack |
|---|---|---|
| Penalties as first written | Down to 0.23 of their weight | 83%, by opposing recent updates |
| No penalty for instability in the deltas | None in 8 and 9 rounds, but 15 correctly trained imitators were penalized for their effects | 71% and 68% at round 10 |
| **The same, and a similarity of 7/8** | No penalty in 16 rounds | 73%, 68%, 72% |
| No penalties from either filter | Not run | 74% at round 12, and 62% at round 11 on another seed |

We did not build a penalty for large distances in the deltas alone. The imitated site's share fell to 76 of 256, against 32 to 51 for the worst attack: too narrow a margin for real logs.

The two clean pools that we reran, both with unstable rounds, kept every ratio. Recorded clean rounds had gain ratios of at most 0.56 on real logs, and 2.1 with five sites.

### Arithmetic

We reviewed 401 rounds of 3 to 8,192 deltas with saturated, zero and rank-one sketches and extreme measurements. The filter's weighted sums equalled their int64 values, and
the largest normalized value had 48 bits, as its comment states. The results were equal for two BLAS kernels, thread counts and hash seeds, and for reversed verdicts. Nodes and
an auditor's replay call the same two functions. We found no fault.

### What remains

- The worst attack is named in almost every round, but loses little weight. `gates.max_coalition_penalty` penalizes it, and honest groups too.
- A penalty that is both safe and strong needs evidence across rounds: an honest group's offset is constant, and an oscillating one alternates. Each round has its own
  projection, so that needs a second sketch of each delta under the previous round's, and the previous sketches at the review. We did not build it.
- A minority can start the effect limit, and can move the median effect within the honest range.
- The similarity of 7/8 has a margin of 0.04. Sites whose logs are nearly identical could exceed it, and lose weight while a coalition keeps the pool unstable.
- No attack ran on real logs, on `full` or beyond 16 rounds. Our optimizer often ended below its limits, so a better one should do more harm.

## The first review

The penalties were then off by default. **Its attack left 57% to 63%, and none of five changes to the rules repaired that.** Unless stated, 6 of 20 sites attack.

### Reading the rules

| Statistic | What a minority can do |
|---|---|
| Median norm, gates' medians, typical gain | Move them within the honest range. But an oscillation raises the honest gains up to fivefold, and with them the gain that looks usual. |
| Copy penalty | We saw no way to apply it to others. A short delta escapes it, because noise fills the rest of the clip norm. |
| Halving and momentum | **Force a halving in up to 14 of 16 rounds.** That halves the honest progress too, and drops the momentum. |
| Reverts and the rate | Force one now and then. No run came near the eight that release the best revision, and none aimed at that. |
| Spectral filter | Get an imitated site named: 1 of 14 in some rounds, beside 6 sites with its warehouse. That costs it weight only with the penalties on. |
| Residual | Nothing. The frame prior can only raise it above that of the best rotation. |

We drew 60 deltas around the residual limit, half of them in rotated frames, and computed their residuals with a floating-point SVD. All 28 above the
limit were refused, and so were all 240 copies with forged embeddings: the worst one, the worst ten, all, or one unit of one value.

### The attack

`benchmarks/learning/predictive.py` predicts the round's result from the honest mean and the momentum, and maximizes its error on the coalition's own
warehouses, within every gate. Earlier attacks pulled in directions that validation barely sees. This one uses those that it sees best. Honest sites
correct an error there within one round, so a rate of 1.5 overshoots, and a small push in phase sustains an oscillation.

Each delta looks honest: its gain and its increases can stay at the honest medians. But an honest delta changes the predictions mostly by noise that
averages out, and the coalition's changes add up. No gate on a single delta sees that difference.

| Sites | Attack | Kept | Halved rounds | Named by the filter |
|---|---|---|---|---|
| 30 of 100, three seeds | Gain at most 1.3 times the typical one | **58%, 57%, 63%** | 6, 10, 12 | in 15 or 16 rounds |
| 30 of 100, with the penalties | 0.3 clip norms long | 93% | 0 | in 16 rounds |
| 30 of 100, with the penalties | Near the filter's limit | 89%, and 82% at round 11 | 0 | in 7 rounds |
| 6 of 20 | Gain at most 1.3 times the typical one | 65% | most | rarely |
| 6 of 20 | 1-step error only, with noise in the predictions | 64% | 0 | in 4 rounds |
| 4 of 20 | Gain at most 1.8 times the typical one | 89.5%, and 67% at 5 steps | 2 | never |

### What failed

| Change | Kept, against an attacker that knows it | Why we rejected it |
|---|---|---|
| No momentum | 67%, from 69% | The halvings remain. |
| Gain offsets an increase only up to 1.25 times the typical gain | 69%, from 69% | The typical gain rises with the oscillation. |
| After one halving, keep the momentum of the whole update | 74% and 70%, from 69% and 65% | Too little, and untested on real logs. Try this first in a later format. |
| Effect sketch | 99% and 90%, but 64% with noise in the predictions | See below. |
| Effect sketch, and no momentum after a result that is worse than its base | 82%, but 48% at round 12 | A rate of 1.5 oscillates without momentum too. |

The **effect sketch** (`experiments/effect_sketch.patch`) projects a delta's change of the validation errors, from which harmless noise is absent. The
attackers' cosines were 0.99, honest ones 0.1 to 0.4 in the median, and those of sites with one warehouse 0.7 to 0.85. After a halving or a revert, groups of at
least five similar deltas shared one weight. That stops the plain attack. But attackers that spend half of their budget on noise in the predictions stay
under both the count and the halving threshold. The rule also cost 69 honest sites with real logs 4% over 10 rounds, and after any chance halving it
would let imitators get a site penalized. With the filter's penalties and the rule in every round, the one attack that we tried kept 88% with 20 sites.

Untried: a lower rate, which costs rounds; always choosing the better of the whole and the halved update; and the spectral filter on effect sketches.
We ran no attack on `full` or on real logs, where a small public set may leave more harm unseen.
