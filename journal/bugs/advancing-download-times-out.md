# Commands gave up a download that advanced

**IDs:** site 10. **Found by:** a model testing the site.

**How it showed.** `replay` and `model export` failed after 15 s although bytes arrived.

**Cause.** The timeout ran from the first failure. The download cap was divided by the thread count, even with one worker.

**Fix.** Progress restarts the timeout. The cap is divided among the workers of each round.

**Test.** `tests/site/test_transport.py::test_download_that_advances_does_not_time_out`, `tests/site/test_replay_sources.py`

**Cost.** None.
