# Dashboard and metrics requests had no limits

**IDs:** guards 7. **Found by:** a model testing the guards.

**How it showed.** Six 401 replies took 0.03 s on one connection, and a site's token got no 429 in 400 requests.

**Cause.** The token routes built their own 401, which bypassed the pause, and never asked the member's limits.

**Fix.** The pause is a middleware that looks at the status, and both kinds of route share the members' limits.

**Test.** `tests/node/test_route_guards.py::test_every_route_applies_the_members_request_limit` and `::test_refusal_of_a_caller_that_is_no_member_pauses_its_connection`

**Cost.** A browser's first request, which has no password yet, pauses its connection for 0.5 s.
