# Logs of mostly equal transitions never filled the buffer

**IDs:** clients-e, a lead. **Found by:** a model testing the clients, from the code.

**How it showed.** In a test with 95% copies, repeated calls of `fill_cache` stayed at 40 of the 80 distinct transitions. A site would have declined every round.

**Cause.** One call reads at most 8 times its target, and takes the cached clips first. A clip that added nothing was read again in each call, so the cached duplicates used up the bound.

**Fix.** The buffer remembers such clips until its next eviction, and loading skips them.

**Test.** `tests/logs/test_duplicate_logs.py`

**Cost.** None. The bound stays, so such a site still declines its first rounds after a start.
