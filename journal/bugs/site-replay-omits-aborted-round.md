# A site's replay did not name an aborted round

**IDs:** site 18, pilot 11. **Found by:** a model testing the site, and a model running a pilot from the manual.

**How it showed.** It skipped the verdicts with no `Not checked` line.

**Cause.** An early return.

**Fix.** It lists an aborted round, and an own delta that the nodes failed to evaluate.

**Test.** `tests/administration/test_delta_access.py::test_site_replay_names_an_aborted_round`

**Cost.** None.
