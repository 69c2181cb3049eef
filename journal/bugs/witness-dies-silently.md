# A site's witness could die unseen

**ID:** review 7 of 0.5.0. **Found by:** a model reviewing the design.

**How it showed.** After a `MemoryError`, as reading the weights for a recovery can raise, the site trained on but acknowledged no log entry and answered no recovery.

**Cause.** The witness's task retried only expected errors, and nothing awaited it. `start_task` also discarded every exception that had no waiter.

**Fix.** The witness logs any error and retries with its backoff. Ending the site instead would have cost it an audit in progress. `start_task` reports an unexpected error to the event loop's handler, which a node logs as `event_loop_error`.

**Tests.** `test_witness_continues_after_an_unexpected_error` and `test_unexpected_error_of_a_task_without_a_waiter_is_reported` in `tests/client/test_background_failures.py`

**Cost.** An unexpected error that does have a waiter is logged twice.
