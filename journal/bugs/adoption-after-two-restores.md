# No round opens after two restores without a round between them

**ID:** `known 45` of 0.5.0.

**Found by:** the search of recovery schedules, twice in 40,000.

**How it showed.** The first restore gives up the best revision's weights, and the second finds them. The pool then needs `pool adopt`.

**Cause.** The loss of weights leaves no signed trace, so the first choice looks forged.

**Open.** No fix was attempted. Both regions could sign that choice.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_pool_needs_no_adoption_after_two_restores_without_a_round_between_them`, an expected failure.
