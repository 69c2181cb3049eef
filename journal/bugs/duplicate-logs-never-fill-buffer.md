# Logs of mostly equal transitions never filled the buffer

**IDs:** clients-e, a lead. **Found by:** a model testing the clients, from the code.

**How it showed.** In a test with 95% copies, repeated calls of `fill_cache` stayed at 40 of the 80 distinct transitions. A site would have declined every round.

**Cause.** One call reads at most 8 times its target, and takes the cached clips first. A clip that added nothing was read again in each call, so the cached duplicates used up the bound.

**Fix.** The buffer remembers such clips until its next eviction, and loading skips them. Cached clips do not count toward the bound.

**Failed fix.** The first version had only the buffer's memory, which a restart or a rescan loses. A second tester found that a site under `site run --rounds 1` never took part.

**Test.** `tests/logs/test_duplicate_logs.py`

**Cost.** After a start, such a site can read its whole feature cache once. It still declines rounds until it has decoded enough distinct transitions for the first time.
