# A rollback that loses a forger's slot gives it a second draw of challenges

**ID:** `known 18` of 0.5.0.

**Found by:** the developers; a model that read the journal listed it again.

**How it showed.** The round keeps its secret, and the site commits again with another payload.

**Cause.** A lost slot looks like an unused one.

**Open.** No fix was attempted. Admitting only commitments with an earlier receipt after a recovery would close it. Sites of 0.5.0 do not send their receipts, so that rule would drop their saved deltas, which is worse.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_rollback_gives_a_forger_no_second_challenge`, an expected failure.
