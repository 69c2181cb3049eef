# One site could evict the newest report from the cache

Lead 6 of the rounds report, and the guards report's leads on `/extract`, `/proof`, `/roster-entry` and `_has_public_content`. Found by models reading the code; reproduced only in a unit test.

**How it showed.** Requests that alternate over three old rounds missed the cache of two entries every time. Each decoded a whole report on the event loop, and evicted the report that all other sites need.

**Cause.** One LRU cache held the newest and the older rounds, and a miss had no limit but the request rate.

**Fix.** The newest ended round has its own entry. Decoding a report and building its trees are measured, and a request for an older round waits until that work is within a fifth of the worker's time.
A fixed rate was rejected, because a site's replay reads every round once, and in a small pool that costs almost nothing.
The decision whether a stored record is public is kept for good, so references to no blob cannot make a worker read the withheld episodes again.

**Test.** `tests/node/test_ended_round_cache.py`.

**Cost.** Up to one more report in each process. Reading many old rounds of a large pool takes up to five times the worker's processor time.
