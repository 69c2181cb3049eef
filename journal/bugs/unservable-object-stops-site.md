# One object that the store could not serve stopped the site

**Found by:** a model testing the dependencies (dependencies 1 of 0.5.0).

**How it showed.** With bit rot in one of four objects, every round ended with `local_error`.

**Cause.** Each error but 403 and 404 counted as an outage of the store, which discards the index.

**Fix.** After a failed request, the client lists the nearest directories and reads one byte of another object. If that succeeds after each of three failures, the object is unreadable with the cause, and no result is cached. A listing alone is no evidence: a store can list while it serves nothing.

**Test.** `tests/logs/test_store_logs.py::test_object_that_the_store_cannot_serve_is_named_and_costs_no_other` and `::test_store_that_lists_but_serves_no_object_is_unavailable`

**Cost.** Each read of such an object is tried three times. An outage is reported one failed listing later.
