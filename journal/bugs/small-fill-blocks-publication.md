# Lost references stopped all publication

**Found by:** a model testing the stored data (`core 1` of 0.5.0).

**How it showed.** A round with a full quorum stayed closed, and so did the next after an abort.

**Cause.** Only the fills of the plan without omissions were looked up. Omitting the lost sites raised the others' limit, so that a fill below the minimum
weight became a term, which nothing had tested.

**Fix.** `find_lost_sites` repeats the lookup with the omissions until no new blob appears. The unreachable archive and the restore that caused the loss have
their own fixes.

**Test.** `tests/node/test_fills.py::test_fill_that_an_omission_raises_above_the_minimum_is_looked_up_too`, and `IS_LOST=1` of the copy in
`benchmarks/cases/references/`

Under format 6 a site with one accepted delta fades after five absent rounds, so that script's setup can fail, or leave no small fill. Only the first test is sure to reach the cause.

**Cost.** None.
