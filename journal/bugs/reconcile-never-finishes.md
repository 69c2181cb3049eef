# `pool reconcile` never finished after thousands of lost rounds

**IDs:** scale 2, and the lead on concurrent requests. **Found by:** a model testing old pools.

**How it showed.** Every attempt timed out, and the pool stayed read-only.

**Cause.** One request ended all lost rounds, was cancelled with its connection, and started again from the first. Concurrent requests overwrote each other's results.

**Fix.** The work runs in a task that outlives the request, and the command polls. A result is written once, and an attempt skips those that exist.

**Test.** `tests/node/cluster/test_reconciliation.py::test_interrupted_completion_keeps_its_results`.

**Cost.** None.
