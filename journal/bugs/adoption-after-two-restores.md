# No round opens after two restores without a round between them

**ID:** `known 45` of 0.5.0.

**Found by:** the search of recovery schedules, twice in 40,000.

**How it showed.** The first restore gives up the best revision's weights, and the second finds them. The pool then needs `pool adopt`.

**Cause.** The loss of weights leaves no signed trace, so the first choice looks forged.

**Fix.** A recovery that finds the weights of the signed best revision writes the lost rounds' placeholders again, with that revision. So the pool also gets its best revision back.
Having both regions sign the first choice would need a new signed message, and a second region during a recovery.

**Cost.** A recovery whose newest round is a lost one reads its placeholder, and the best weights if it had given them up.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_pool_needs_no_adoption_after_two_restores_without_a_round_between_them`, earlier an expected failure.
