# A restart replaced the tuned export with one tuned on a few transitions

**Found by:** a model testing the fix of [the stale tuned export](tuned-export-stale-after-restart.md), which caused it.

**How it showed.** With 40,000 logged frames, the export had 4,000 tuning steps after a round, and 1,952 and 1,288 after two restarts.

**Cause.** Tuning began once the buffer held 1,536 transitions, while the daemon was still loading a round's 32,000.

**Fix.** With fewer than 32,000 in the buffer, tuning waits for the loading in progress. The same case gives 4,000 steps each time.

**Test.** `tests/site/test_revision_jobs.py`

**Cost.** The tuned export is later by the loading time. No round waits for it.
