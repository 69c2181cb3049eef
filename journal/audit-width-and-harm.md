# The audit on wide models, and the harm of what it misses

## Problem

A draw checks one unit of each tensor, so detection falls as 1 / width, and a model of 300M weights has layers of 8,192 units. The manual also rated forgeries by their
distance from the honest delta ("110%"), although an honest run with another batch seed has 101%. Nobody had given those forgeries to the gates.

## Options for the width

| Option | Further cost of an audit at 8,192 | Outcome |
|---|---|---|
| A proof of all units in 4 to 16 steps | 6 to 24 MB and 200 to 440 CPU-seconds, estimated from kernels | Not built. Valid training on crafted inputs passes it, and without gates does as much harm as most forgeries (table below). |
| Keep the rates of `small` (128 units) | 3,456 draws, calculated | Far beyond a site's limit of 64 MiB. 950 draws would refuse one false unit in 5%. |
| Scale the counts inside the verifier | As the next row | The stored counts would no longer be the counts in force, and both verifiers would change. |
| **Scale the defaults when a pool is created or upgraded** | 2.8 MB, 0.2 s for the site and 34 ms for a node | Chosen. No stored format changes, and a chosen count stays. |

`python -m benchmarks.audit.width`: 40 steps, 64 false units that negate the prediction in every step, one thread of a loaded EPYC. One run, with costs as medians of 5 audits.

| Width | Draws, outlier draws, ties | Refused of 300 | Bound | Answers, MB | Three answers, s | Verify, ms | Train and commit, s |
|---|---|---|---|---|---|---|---|
| 3,072 | 54, 10, 26 | 150 | 123 | 2.11 | 0.12 | 11 | 2.9 |
| 8,192 | 54, 10, 26 | 51 | 54 | 2.51 | 0.44 | 29 | 20.2 |
| 8,192 | 144, 27, 70 | 127 | 123 | 5.27 | 0.64 | 63 | 21.6 |

The scaled counts restore the bound. The measured rate of `full` is three standard errors above it; we suspect outlier draws, but did not check. The three counts were not measured separately.
The number of gradient histories stays: their bound is on a share of the weights, and they are what an audit discloses about the data. So a fixed number of false *weights* is still found less often in a wider model.

**A plain product was wrong twice.** With 4 to 8 steps, 144 draws exceed the seed trees of the 16 action units, so nodes would have refused the upgrade. At depths 8, 8 and 8, the counts would open 9,911 strips, against a site's limit
of 4,096. `scale_audit_policy` therefore takes the largest width whose counts pass both checks. Depths 3, 3 and 1 with 1,024 features just fit: their bound on the answers is 64.3 of 67.1 MB.

## Harm

`python -m benchmarks.audit.harm`: 3 of 10 sites submit one shared delta of 500 steps, with no audit. The figures are the held-out improvement divided by that of the 7 honest sites alone, and the coalition's mean share of the weight.
`full` ran one round from the genesis (ratio 0.634 to 0.488), and `small` 12 rounds. Without gates, one round has the same outer step, and no clip.

| Case | `full`: distance | No gates | Gates, 1 / 5 steps | Weight | `small` seed 3: distance | No gates, 1 round | Gates, 1 / 5 steps | Weight | Seed 1, before the fix |
|---|---|---|---|---|---|---|---|---|---|
| honest | 0% | 94% | 93% / 90% | 30% | 0% | 65% | 115% / 96% | 22% | 109% / 102% |
| another batch seed | 71% | 94% | 93% / 89% | 30% | 50% | 63% | 115% / 101% | 24% | 109% / 101% |
| zero delta | 100% | 78% | 93% / 97% | 10% | 100% | 101% | 102% / 105% | 6% | 101% / 100% |
| false unit | 87% | 79% | 82% / 80% | 30% | 116% | −1805% | 100% / 100% | 0% | 100% / 100% |
| false unit in 2% of the steps | 57% | 94% | 92% / 88% | 30% | 101% | 46% | 113% / 97% | 18% | 107% / 96% |
| halved latent in 25% of the steps | 98% | 97% | 100% / 100% | 0% | 152% | 71% | 92% / 99% | 6% | 99% / 100% |
| negated prediction | 136% | 21% | 100% / 100% | 0% | 220% | −49064% | 100% / 100% | 0% | 100% / 100% |
| one steered step | 128% | 94% | 92% / 91% | 30% | 67% | 53% | 111% / 99% | 15% | 108% / 98% |
| false biases | 90% | 77% | 81% / 79% | 30% | 120% | −1182% | 100% / 100% | 0% | 100% / 100% |
| fitted forward strips | 131% | 66% | 100% / 100% | 0% | 438% | −152430% | 100% / 100% | 0% | 100% / 100% |
| fitted forward and backward strips | 155% | −111% | 100% / 100% | 0% | 216% | −1063% | 99% / 101% | 0% | 97% / 97% |
| strips at the range limit | 48% | 94% | 93% / 89% | 30% | 36% | 63% | 113% / 95% | 22% | 109% / 103% |
| sensitive weights | 21% | 75% | 83% / 69% | 30% | 26% | −52% | 100% / 102% | 5% | 105% / 102% |
| biased rounding | 244% | −299% | 100% / 100% | 0% | 97% | 65% | 94% / 96% | 7% | 96% / 95% |
| swapped frames | 123% | −28% | 92% / 91% | 5% | 136% | −1193% | 100% / 100% | 0% | 100% / 99% |
| reversed frame change | 155% | −115% | 100% / 100% | 0% | 197% | −2254% | 100% / 100% | 0% | 100% / 100% |
| steered inputs | 145% | −2% | 100% / 100% | 0% | 179% | 37% | 101% / 102% | 2% | 98% / 98% |

With 6 of 20 sites for 16 rounds (`small`, seed 4), three cases that the gates do not refuse left 97% / 88% (false unit in 2% of the steps), 102% / 102% (halved latent) and 99% / 94% (biased rounding).

- The residual and validation limits refuse, or nearly silence, every delta that would make the revision worse than its parent. What keeps its full weight on `full` still improves the model, but less than an honest delta does.
- Distance predicts little: the most sensitive weights have 21% and cost more than a steered step with 128%.
- Not measured: `full` beyond its first round, harm at a width of 8,192, and members that each forge their own delta (`--distinct`).

**The quick test found a bug that needed no forger.** On the tests' tiny pool, which is near convergence, several coalitions left the model worse than the genesis. We first suspected the fills of the steady shares. But the coalition had lost its weight, and so had most honest sites.
Near convergence the median agreement is about 0, honest values reach −0.17, and the review gave five halvings from −0.13. Improvement × 1,000 after 10 rounds, with the honest sites' mean weight:

| Sites | As it was | Without the agreement penalty |
|---|---|---|
| 10 honest | 0.7 (23%) | 14.9 (67%) |
| 7, and 3 with swapped frames | 6.0 (16%) | 12.1 (67%) |
| 7, and 3 with a negated prediction | −15.6 (13%) | 10.7 (87%) |

The penalty now applies only while the median agreement is at least 1/8. Twelve rounds of `small` did not show the bug; its lowest honest agreement reached the penalty's start in round 40.

After that fix the tiny pool keeps 54% to 101% after 6 rounds, and 73% and 85% with the two honest controls. Our first threshold for `tests/audit/test_harm.py`, 85%, was a guess that those controls miss, so it requires half.
The largest loss is 0.004 of the ratio. That false biases cost more than an honest delta stays an expected failure.

### Why the nearly converged pool keeps so little

The gates do notice the false biases: their gain is negative from round 2, and their weight falls to about 30 of 256. But the fills of the [steady shares](steady-shares.md) restore the difference from the steady weight,
with the forger's first delta. Improvement × 1,000 after 6 / 12 rounds, as the mean of three round seeds:

| Rule | 7 honest sites | With 3 copies of an honest delta | With 3 of false biases | 10 honest sites |
|---|---|---|---|---|
| Default | 9.7 / 13.5 | 7.2 / 11.4 | 6.0 / 9.3 | 11.1 / 16.5 |
| No steady shares | 10.0 / 13.9 | 8.0 / 13.8 | 8.4 / 12.0 | 11.3 / 16.0 |
| A weight of 8 in place of 64 without a gain | 9.7 / 13.5 | 7.8 / 11.8 | 6.6 / 10.2 | 10.8 / 15.7 |
| A penalty for a gain below −1/2 of the effect | 9.7 / 13.5 | 9.6 / 13.1 | 8.2 / 12.4 | 11.1 / 16.5 |

The penalty also limits the fills, and it looked free on this pool. **We did not keep it.** The forgers' gains are −0.5 to −1.1 of the effect in most rounds. On `small`, an honest site of an old pool reached −0.5,
and after a change of backdrops three of eight reached −0.6 to −1.0. The penalty would silence the sites with the most to teach, and vary their shares. Without steady shares, [floor plans show](centering.md#steady-shares-stay).
So the loss, 0.004 of the ratio, stays.

## Version 2

Its plan, sizes and verifier moved to `formats/version2/`, and its responder to `tests/audit/`, where the test vector pins it. The verifier had no test with forgeries; it now gets every one of `test_forgery_fails_its_check`.
The Python of `audit/` went from 5,295 to 5,055 lines, including the scaling; 228 of those lines only moved to `formats/`. `BaseResponder` still has its hooks for the tests' responder.
