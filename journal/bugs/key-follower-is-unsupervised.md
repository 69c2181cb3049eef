# A worker could stop following the trust chain, and accept revoked keys

**Found by:** a model reviewing the code (`review 13` of 0.5.0).

**How it showed.** By reading. The tests reproduced it.

**Cause.** Nothing awaited the follower's task, so an unexpected error ended only that task. And a new chain was adopted only after the key files had been read, which a failing disk prevents.

**Fix.** The follower's error ends the worker, which the supervisor restarts. If the key files are unreadable, the chain is adopted anyway, with the key in memory if it is still certified.

**Test.** `tests/node/test_key_follower.py`

**Cost.** None.
