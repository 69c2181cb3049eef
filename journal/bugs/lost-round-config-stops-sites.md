# After a restore of a 0.3.0 pool, `site join` and `site evaluate` failed until the next round

**IDs:** operator-g 5. **Found by:** a model testing the operator's tools.

**How it showed.** While the restored pool was paused, both exited with `not_found: no node has the record blob`.

**Cause.** The newest round's configuration was in neither the backup nor a checkpoint of 0.3.0. `PoolCache.get_current_config` needed it, and so did the node's `_is_public_pool_blob` for every blob of no round.

**Fix.** The site falls back to the next round's configuration. Without the lost one, the node decides by the blob's content.

**Test.** `tests/site/test_inspection.py::test_next_configuration_replaces_one_that_a_restore_has_lost`, `tests/node/test_lost_round_config.py`

**Cost.** One more request, only if the configuration is lost.
