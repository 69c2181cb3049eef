# After a restore, a site stayed off the roster

**IDs:** operations 2. **Found by:** a model testing the operator's tools.

**How it showed.** It reported `not_on_roster` in every round, and the pool stayed below its quorum.

**Cause.** The node answered for a lost round from the placeholder's empty roster, and the site cached that under the real roster's hash.

**Fix.** The node refuses with `round_lost`, and the site caches no entry of an empty roster. The site also no longer takes a placeholder record, which a second restore serves, for a reissued round.

**Test.** `tests/node/cluster/test_reconciliation.py::test_site_that_missed_the_last_lost_round_takes_part_in_the_next`.

**Cost.** A site of release 0.3.0 logs the refusal and retries, within 60 s, until the next round opens.
