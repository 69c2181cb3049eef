# A site that was a few revisions behind never caught up

**Found by:** a model testing the stored data, and a model testing the guards (`core 4` and `guards 4` of 0.5.0).

**How it showed.** It retried an update for ever: `forbidden` after a recovery that lost rounds, and `unavailable` during an archive outage. If the quorum
needed the site, nothing was published.

**Cause.** The site downloaded the whole model only after `not_found`, and a lost round's placeholder report names no update.

**Fix.** The nodes take a lost round's update from its revision, so sites of 0.5.0 get `not_found`. A site falls back after any final refusal, and when an
earlier update keeps failing while the pool answers. The head's update is never evicted, so overload cannot send all sites to the whole model.

**Test.** `tests/site/test_update_fallback.py`

**Cost.** A lagging site may download the whole model after about 7 s of failures. A site of 0.5.0 still waits for the archive.
