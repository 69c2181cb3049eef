# Commitments under a fast clock blocked the site until that date

**IDs:** first-pass clients 8. **Found by:** a model testing the clients.

**How it showed.** The site declined every round a month after three deltas under a clock one year ahead.

**Cause.** Stored times had no upper bound.

**Fix.** Future times are stored as the present, so they count for one more day.

**Test.** `tests/site/test_limits.py::test_commitments_under_a_clock_that_was_ahead_count_for_one_day`

**Cost.** None.
