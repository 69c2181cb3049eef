# One expired round with open deltas failed every site's replay

- **ID:** clients-g 15. **Found by** a model testing the clients.
- **How it showed:** after retention had deleted an open round's deltas, `coframe replay` exited 1, also for a site that had declined that round.
- **Cause:** a site's replay tolerated a missing blob only in a restricted round.
- **Fix:** it checks such a round as a restricted one, and adds a `Not checked` line. After a missing blob, the replies of all worker processes are read first, so that none is taken for the next round's.
- **Test:** `test_site_replays_the_round_after_an_open_round_with_a_deleted_delta` in `tests/administration/test_open_reports.py`.
- **Cost:** a pool that withholds an open delta causes that line instead of a failure. An auditor's replay still fails.
