# The page gave a false cause for an extension

ID: dashboard 2 of 0.5.0, found by a model that tried the dashboard in a browser.

**How it showed.** With a quorum of 3 and three accepted sites of two organizations, the round was extended "for time that the nodes cost".

**Cause.** The template compared the accepted sites with a quorum of organizations.

**Fix.** `LiveRound.is_below_quorum` counts organizations. The help text of `coframe_round_quorum` had the same mistake.

**Test.** `tests/node/test_status_statements.py::test_cause_of_an_extension_counts_organizations`

**Cost.** None.
