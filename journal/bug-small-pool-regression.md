# Small pools get worse unnoticed (open)

- **ID:** model 7. Found by a model that measured pools on real logs.
- **How it shows:** three sites with one episode each overfit, and the held-out ratio rises for many rounds without a revert; see [the learning page](../docs/learning.md#real-logs).
- **Cause:** with one withheld episode, the standard error of the result's check is larger than `regression_limit`. A smaller one [reverted honest results](small-pools.md).
- **Attempt:** [the narrow standard error once the best revision is old](combining-attempts.md#small-pools). It changes which results are published, so it needs a new round format.
- **Test:** `tests/known_issues/test_learning.py::test_small_pool_publishes_no_revision_beyond_the_regression_limit`, expected to fail. Published revisions get 0.13 to 0.14
  worse than the genesis (three round seeds), with a limit of 0.05.
