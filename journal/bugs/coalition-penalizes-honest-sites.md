# A coalition got honest sites penalized as a group

**ID:** known 56 of 0.5.0. **Found by:** the model that wrote [the limits for a group](../group-limits.md). Fixed in part.

**How it showed.** In tiny pools of 14 widely differing sites, 6 copies of one delta took the median, and up to eight honest sites fell toward 0.3 of their weight.

**Cause.** The median and the margin came from all deltas, so a tight 30% could move the first and shrink the second.

**Fix, in format version 6.** The test is repeated without each of nine contiguous sets of 30% of the other organizations. A delta is spared if less than half of the evidence remains in any repetition.

| Seeds 31 to 42, 14 sites and 6 copies | Most honest sites penalized in a round | Sum |
|---|---|---|
| Version 5 | 2, 1, 1, 8, 7, 2, 1, 8, 0, 0, 0, 5 | 35 |
| Version 6 | 2, 1, 0, 1, 1, 1, 1, 2, 0, 0, 0, 4 | 13 |

**What failed.** The first attempt took the smallest penalty of all repetitions. Constructed coalitions that reverse the update or overshoot then escaped, since leaving honest sites out also weakens a true finding.

**Cost.** With 6 of 20 sites on `small`, seeds 25 to 27, the share of the improvement that is kept:

| Attack | Version 5 | Version 6 |
|---|---|---|
| Oscillation within one site's limits | 92%, 95%, 96% | 92%, 94%, 95% |
| Within a group's limits, with noise | 81%, 93%, 95% | 82%, 87%, 85% |

The worst case is unchanged, but two seeds lose 6 and 10 points. The figures of version 5 are those of its manual, and the attacks were not adapted to the new rule.

The repetitions can also spare a real coalition. Beside the expected failure's unusual site, the tests' made-up attack on the agreement gets the full penalty in version 5, and keeps 0.97 of its weight in version 6.
Without that site, both versions penalize it. We did not try this with trained deltas.

**Open.** An unusual honest site on the same side as a real coalition still shares its penalty.

We tried to spare each site that was as far out in an earlier round without a group (`experiments/spared_outliers.py`, on the tests' made-up sketches). A coalition can earn that exemption, by sending a few members ahead.

| A coalition of 6 that reverses the update | The product | The rule, with 0 members ahead | 1 | 2 |
|---|---|---|---|---|
| The unusual site's weight | 0.31 | 1.00 | 1.00 | 1.00 |
| The coalition's mean weight | 0.31 | 0.31 | 0.43 | 0.54 |

One that overshoots can send three ahead, and keeps 0.66. So the rule trades one honest site's weight for twice the coalition's, and was not adopted. In the three new runs of the adapted attack on `small`, no honest site had a penalty.

**Tests.** `test_copies_among_the_highest_agreements_cause_no_penalty_for_the_lowest`, and the expected failure `test_coalition_causes_no_penalty_for_an_unusual_honest_site`, in `tests/aggregation/test_reputation.py`
