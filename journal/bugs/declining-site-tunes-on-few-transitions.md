# A site that declined its rounds tuned on about 1,536 transitions

- **ID:** clients-h 6. **Found by** a model testing the clients.
- **How it showed:** with 40,000 frames and the default `min_transition_count`, the tuned export had a ratio of 0.005, and `site finetune` 0.0027.
- **Cause:** a declined round discards the buffer, and [the earlier fix](restart-tunes-on-partial-buffer.md) only waited for a loading that had begun.
- **Fix:** tuning starts the loading itself.
- **Test:** `tests/site/test_revision_jobs.py`.
- **Cost:** such a site loads its transitions for each tuned export.
