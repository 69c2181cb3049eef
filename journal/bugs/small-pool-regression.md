# Small pools get worse unnoticed (open in part)

- **ID:** model 7. Found by a model that measured pools on real logs.
- **How it shows:** three sites with one episode each overfit, and the held-out ratio rises for many rounds without a revert; see [the learning page](../../docs/learning.md#real-logs).
- **Cause:** with one withheld episode, the standard error of the result's check is larger than `regression_limit`. A smaller one [reverted honest results](../small-pools.md).
- **Fix, in format version 4:** the narrow standard error applies after 16 revisions without a new best one, and reverts no longer release the best revision. On
  [new seeds](../version4-combining.md#the-check-of-the-result), the last 1-step ratio falls from 0.58 to 0.49 on average, and on split 3 from 0.54 to 0.46.
- **Open:** a pool can still get worse for those 16 revisions, each time it has a new best one. And one withheld episode does not show every rise on another episode, whatever the rule.
- **Tests:** `test_small_pool_returns_to_its_best_revision_once_that_is_stale` in `tests/aggregation/test_version4_rounds.py`, which is expected to fail for version 3 in
  `tests/known_issues/test_format3_combining.py`. The open part is `tests/known_issues/test_learning.py::test_small_pool_publishes_no_revision_beyond_the_regression_limit`:
  published revisions get 0.14 worse than the genesis, with a limit of 0.05.
- **Cost:** such pools revert 2.4 times as often, and skip one round in 120.
