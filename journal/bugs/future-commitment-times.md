# Commitments under a fast clock blocked the site until that date

**IDs:** first-pass clients 8. **Found by:** a model testing the clients, and one testing the core.

**How it showed.** The site declined every round a month after three deltas under a clock one year ahead.

**Cause.** Stored times had no upper bound.

**Fix.** The site also stores a node's time at its newest commitment, and that replaces any time in the future. Clamping to the present failed the case: it cost one more day. Dropping such times would double the limit after a step of the clock. The node's time alone would let the pool lift the limit.

**Test.** `tests/site/test_limits.py::test_commitments_under_a_clock_that_was_ahead_count_for_one_day`

**Cost.** One request in each round, and one field in `state.json`.
