# A waiting pool understated the sites that it needs

ID: dashboard 3 of 0.5.0, found by a model that tried the dashboard in a browser.

**How it showed.** The page asked for "3 more of these sites". Three returned, one of them from an organization of two, and the pool still waited. The only other remedy shown was `--abandon-sites`.

**Cause.** The count is that of the cheapest choice of organizations, and the notice gave neither the rule nor the organizations.

**Fix.** If two pending sites share an organization, the notice says "at least", states the rule and lists those groups. `recovery.pending_groups` has them too. The wait for a withheld revision has the opposite rule, one site for each organization, and states it.

**Test.** `tests/node/test_status_statements.py::test_waiting_pool_names_the_sites_that_count_only_together`

**Cost.** One field of the status.
