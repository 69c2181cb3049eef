# The counter of skipped rounds rose and fell

ID: dependencies 5 of 0.5.0, found by a model that checked the code against Prometheus's documentation.

**How it showed.** Until a round's revision was final, `coframe_rounds_total{outcome="skipped"}` was one too high. Prometheus took the fall for a reset, and `CoframeRoundsSkipped` fired in a pool that had skipped no round.

**Cause.** The counter was the ended rounds less the newest final revision.

**Fix.** It subtracts the newest revision, final or not. A round with a withheld revision is in neither counter.

**Test.** `tests/node/test_status_statements.py::test_withheld_revision_is_not_counted_as_a_skipped_round`

**Cost.** None.
