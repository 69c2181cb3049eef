# Each dashboard page waited for every evicted report

**Found by:** a model testing the core, by reading. A model testing the fixes reproduced it.

**How it showed.** A real node had lost the dashboard's cache, and its archive did not answer. The files of 6 of its 8 reports were deleted, as after their eviction. Each page then took 60 s.

**Cause.** A page first indexes the missing reports among the newest 10, one after the other, and each read waited 10 s for the archive. An API worker builds one page at a time.

**Fix.** A page waits at most 3 s for a report other than the newest, and indexes no older one after a timeout. The background task indexes them later. The same pages took 3.2 s.

**Test.** `tests/node/test_dashboard_index.py`. **Cost.** A page can lack older rounds until the background task has indexed them.
