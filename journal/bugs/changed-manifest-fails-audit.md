# A changed `trace.json` of a round that 0.3.0 began failed the audit

**Found by:** the model that wrote [the site's verification of its transcript](trace-changes-during-answer.md).

**How it showed.** With the real programs, a site of 0.3.0 was killed, `step_draw_count` in `trace.json` rose by 1, and the site restarted as 0.4.0.
It got `audit_failed`, which suspends a site, both after its receipt and after its second seed.

**Cause.** Such a round has no checksums. The prover and the site's verifier both read the parameters from that file, so they agreed with each other, but not with the pool.
The site's disclosure limits had been checked against the round's counts, not the changed ones.

**Fix.** When the site loads a round without checksums, it restores the model, the recipe and the audit policy in `trace.json` from the round's configuration. A difference never makes it refuse.

**Test.** `tests/site/test_changing_trace.py::test_manifest_that_changes_before_the_upgrade_is_restored`. Both cases with the real programs were then accepted.

**Cost.** One read of `trace.json` when such a round resumes.

**Not covered.** By reading: an answer that 0.3.0 has already sent from the changed file, and a change after 0.4.0 has loaded the round.
