# Simulated attackers declined their own traces

Found by a model checking the test suite, before any release had it.

- **How it showed:** `coframe demo` and `test_round_below_quorum_is_skipped` waited for the round's deadline, and the site with a sheared frame was missing instead of refused.
- **Cause:** a site now declines a trace that exceeds the audit's ranges. Only trace forgers were exempt. A sheared frame reaches 4 times the limit (4 of 4 site secrets).
- **Fix:** every attacking behavior of the testbed submits such a trace (`AttackingContributor`). Honest behaviors still decline it. The fix costs nothing.
- **Tests:** `test_round_below_quorum_is_skipped` and `test_forgers_are_refused_with_a_reason` in `tests/system/test_rounds.py`, and `tests/administration/test_demo.py`.
