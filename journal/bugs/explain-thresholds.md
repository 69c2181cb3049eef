# The outlier rule named honest sites, and misses weak harm

ID: model 21. Recorded by the model that wrote `explain.md`. The false names and the harmful majority (known 26 of 0.5.0) are fixed; weak harm is open.

**How it showed.** `python -m benchmarks.administration.explain_ranking --seed 3`, run again on this release, named an honest site in 4 rounds.
All four were one delta with an increase of 0.0142, in a round that regressed.

**Cause.** In a regression, a delta stood out at 0.012 above the median. Honest deltas reach 0.014.

**Fix.** The floor is 0.02, the value that named no honest site on seeds 1 and 2 in `explain.md`. On seed 3:

| Floor | Clean rounds that name a site, of 480 | Harmful site first, of 375 | Honest site named too |
|---|---|---|---|
| 0.012 | 3 | 373 | 1 |
| 0.016 | 0 | 371 | 0 |
| 0.02 (chosen) | 0 | 370 | 0 |

**Open.** A harmful delta of that run had 0.0132, less than the honest one, so no threshold on one round separates them. Such a round has
"no known cause". [Evidence over eight rounds](../detection-attempts.md#evidence-over-several-rounds) fails too: a site that negates a quarter of its actions averaged 0.0103, and an honest one
with a faster robot 0.0102.

**Tests.** `test_weakest_honest_delta_is_no_cause`, `test_harmful_majority_of_old_sites_is_named` and the expected failure `test_weakly_harmful_delta_is_named`, in `tests/administration/test_explanation_causes.py`.

**Cost.** Three more regressions of 375 name no site, and twelve more of 802 on seeds 1 and 2, which `explain.md` measured on an earlier release. Over the three seeds a harmful site
comes first in 1,158 of 1,177, against 1,173. No seed is left that played no part in choosing the floor.

## A harmful majority

**Cause.** Each delta was compared only with its own round's median, which such a majority sets.

**Fix.** In a regression, the limit is also the lower of two: the outlier threshold of the base revision's round, and the calibrated full-weight limit plus 0.02. The second still holds once the majority has been harmful for several rounds.
If at least half of the deltas exceed it, each is a cause. If all do, none is, since the base or the configuration is then the likelier cause.

`python -m benchmarks.administration.explain_majority`: 5 of 8 sites, default gates, 8 rounds on each of three seeds. Nothing was tuned on them.

| The majority | Regressions | Those that name one of its sites, before | Now | That name another site |
|---|---|---|---|---|
| Negates 60% of its actions | 14 | 6 | 13 | 0 |
| Shuffles its actions | 7 | 3 | 7 | 0 |
| Is honest, with 4 to 32 episodes | 3 | 0 | 0 | 0 |
| Is honest, with half the contrast | 15 | 0 | 0 | 0 |

The earlier rule worked only where the gates had refused enough of the majority. In five honest pools of three real episodes, 12 of 24 regressions name a site under either rule: one that overfits its single episode.

**Changed tests.** Three tests required "no known cause" for a harmful majority. They now require exactly its sites, and `test_no_site_is_named_if_every_delta_is_harmful` has their other assertion.
