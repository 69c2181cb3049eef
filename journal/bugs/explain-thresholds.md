# The outlier rule named honest sites, and misses weak harm

ID: model 21. Recorded by the model that wrote `explain.md`. The false names are fixed; the misses are open.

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

**Tests.** `test_weakest_honest_delta_is_no_cause`, and the expected failures `test_weakly_harmful_delta_is_named` and `test_harmful_majority_of_old_sites_is_named`, in `tests/administration/test_explanation_causes.py`.

**Cost.** Three more regressions of 375 name no site, and twelve more of 802 on seeds 1 and 2, which `explain.md` measured on an earlier release. Over the three seeds a harmful site
comes first in 1,158 of 1,177, against 1,173. No seed is left that played no part in choosing the floor.
