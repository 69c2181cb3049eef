# A site's replay passed although the pool had lost its rounds

**IDs:** site 9. **Found by:** a model testing the site.

**How it showed.** The replay matched after a rollback that lost two skipped rounds with receipts.

**Cause.** Receipts were looked up only for the rounds that the pool listed.

**Fix.** A replay to the newest round fails if a stored receipt or record is of a round that the pool lacks.

**Test.** `tests/administration/test_delta_access.py::test_site_replay_fails_if_the_pool_lacks_a_round_that_the_site_knows`

**Cost.** One more request.
