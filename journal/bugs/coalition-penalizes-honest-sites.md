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

**Open.** An unusual honest site on the same side as a real coalition still shares its penalty.

**Tests.** `test_copies_among_the_highest_agreements_cause_no_penalty_for_the_lowest`, and the expected failure `test_coalition_causes_no_penalty_for_an_unusual_honest_site`, in `tests/aggregation/test_reputation.py`
