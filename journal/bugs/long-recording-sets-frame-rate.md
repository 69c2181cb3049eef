# One long recording at another frame rate stopped a site

- **Found by** a model testing the fix of [the opposite case](short-recording-sets-frame-rate.md), which caused it. No release had it.
- **How it showed:** beside 12 episodes of 200 frames at the pool's 10 fps, one of 2,500 frames at 15 fps ended `site run` with a mismatch. With 2,300 frames, the site's deltas were accepted.
- **Cause:** the step was checked only against the median period over the frames, before unfit episodes were left out.
- **Fix:** if that period is a mismatch, the median over the episodes is tried, as in 0.3.0.
- **Test:** `tests/logs/test_mixed_logs.py`.
- **Cost:** such a site trains on a minority of its frames. Its log counts the episodes that are left out.
