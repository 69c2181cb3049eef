# A review of version 3's gates

## Problem

The rules' author had also written all attacks on them. The targets were that 30% of 100 sites leave at least 70% of the clean improvement, or 85%
with the filter's penalties, and that a few sites leave 90%. **A new attack leaves 57% to 63% by default, and none of five changes to
the rules repaired that.** With the penalties it left 89%, but we tuned it little for them.

[A later change](coalition-penalties.md) repaired it. This review left the format unchanged. A percentage is the 1-step improvement kept after 16 rounds on `small`, against the honest sites alone. Unless stated, 6 of 20 sites attack, on
one seed. The attackers skip the audit and know the round's honest mean. We did not try to steer a real trainer to their deltas.

## Reading the rules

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

## The attack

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

## What failed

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
