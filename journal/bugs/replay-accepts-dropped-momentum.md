# Replay accepted a round that dropped its momentum or its gate history

**IDs:** model 17, cluster 26. **Found by:** a model listing what the journal and the manual admit. **Status:** fixed in format version 4, and open in versions 2 and 3.

**How it showed.** If a round's base was its best revision, a record without `previous_update`, or with only the penalties of the gate history, passed. So did one that made the head the best revision without cause.

**Cause.** An administrator's revert to the head gives the same record, and stored rounds must replay, so no check of version 3 can refuse it.

**Fix.** A record of [version 4](../../docs/formats/version-4.md#reverts-and-ages) has `is_revert`. With it, replay requires the reset, and without it the exact base, best revision, history and momentum.
A site's replay now checks the momentum too, from the chain alone. The upgrade from version 3 keeps the momentum, so it needs no exception.

The first design put the administrator's signed request into the record. It proves nothing more: replay has no list of administrators but the pool's own, and a restore reverts without a request.

**Test.** `tests/administration/test_revert_records.py`. Its cases of `test_round_that_drops_what_it_carries_over_without_a_revert_fails` for version 3 are expected to fail.

**Cost.** A new round format, which sites of 0.3.0 cannot join.
