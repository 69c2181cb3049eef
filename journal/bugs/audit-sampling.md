# The audit misses forgeries of few values (open)

- **IDs:** model 1, 4, 14 and 20. Found by the models that reviewed the audit.
- **How it shows:** a forger falsifies one hidden unit, one mixture entry, one step or a few gradients, and keeps everything else consistent. An error of 2³¹
  is found less often than others. Crafted inputs need no forgery at all. [The threat model](../../docs/threat-model.md#detection) has the rates on both presets.
- **Cause:** the audit checks a sample, and the optimizer amplifies one false value into a change of the whole delta. It proves training on *some* inputs.
- **Fixes that failed:** more input checks, checks by displacement and three spike rules; see [audit-version-3.md](../audit-version-3.md), [audit-bounds.md](../audit-bounds.md)
  and [audit-influence.md](../audit-influence.md). Even a complete proof would leave the crafted inputs, so the gates decide the worst case.
- **Since 0.5.0:** the counts rise with the width, and [the harm is measured](../audit-width-and-harm.md). The changes below are no measure of it.
- **Tests:** `tests/known_issues/test_audit_sampling.py`, expected to fail. A model of 84,800 weights, 200 steps:

| Forgery | Change of the delta | Refused of 20 |
|---|---|---|
| One false hidden unit | 86% | 3 |
| One false mixture entry | 87% | 10 |
| One tensor negated in one step | 10% | 0 |
| Ten rows of weights negated with the fewest false gradients | 44% | 6 |
| 2³¹ added to every gradient of 0.3% of the weights | Above 5% | 11 |

Crafted inputs gave a delta with a correlation of 0.52 with a random target, and its audit passed. That is inherent, so its test now requires the pass.

## The manual's bounds

We recomputed the formulas from the default policy (97.4%, 39.9% and 99.8%), reran the pattern search of `tests/audit/test_bounds.py`, and compared the lowest
measured rates with the bound that applies to each. None is below its bound by more than the sampling noise. The measurements themselves were not repeated.

| Forgery | Bound, of 300 | Measured |
|---|---|---|
| One hidden unit of 3,072 (`full`), or of 128 (`small`) | 2.5, 54 | 3, 72 |
| 64 of 3,072 inputs in 25% of the steps | 37 | 37 |
| One step of 500 that is no spike | 15 | 13 to 20 |
| 2% of the units or steps | 120 | 131 to 147 |
| 2³¹ in 2% of the weights | 194 | 237 |
| One false gradient in 500, in 2% of the weights | 1 | 11 |

No bound covers a forged strip cell, and the manual says so. Model 20 also lists what is no bug: the lack of a proof and of an outside review, which the manual states;
digests of 160 bits; and `allow_relu`, which a site's operator must turn on. The unsalted digest of a closed chunk discloses an intermediate bias to readers who get
intermediate weights anyway; it belongs to [the disclosure by a delta](floor-plan-disclosure.md).
