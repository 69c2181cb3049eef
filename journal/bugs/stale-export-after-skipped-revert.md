# After a skipped revert, a restarted site kept its exports in the old units

- **ID:** clients-h 4. **Found by** a model testing the clients.
- **How it showed:** a revert's round was aborted and the pool paused. After a change of `action_scale` and a restart, `export_path` kept the scale 31.3, where `model export` gave 0.547.
- **Cause:** the site held the weights of the revert's target, and before a round had ended it exported only weights that it held.
- **Fix:** it also downloads the head if its weights are the base of a round after that head.
- **Test:** `tests/site/test_exports.py`.
- **Cost:** one download of the weights at such a restart.
