# A stopped command could freeze a site in its audit

**ID:** review 15 of 0.5.0. **Found by:** a model reviewing the design.

**How it showed.** By reading, and then in the test: a site that adopted a new trust chain waited on its event loop for a lock that another process held.

**Cause.** The lock had no timeout.

**Fix.** The site waits 0.1 s, and otherwise keeps the chain in memory, as it does on a full disk. The lead's other half, hashing a recovery's weights on the event loop, moved to a thread with the limits on request bodies.

**Test.** `tests/client/test_background_failures.py::test_newer_chain_is_adopted_while_another_process_holds_the_lock`

**Cost.** The next process fetches that chain again.
