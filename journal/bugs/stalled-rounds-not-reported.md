# Rounds had stopped, and the status announced the next one

ID: dashboard 1 of 0.5.0, found by a model that tried the dashboard in a browser.

**How it showed.** In a pool of the regions eu, eu and us, node 2 stopped. The page said "The next round opens at ...", and none did. A round in progress stayed closed with "In audit 1", which points at a site.

**Cause.** The status knew a list of causes, and took their absence for progress. Too few signing regions was not on the list, and neither was any error of a transition.

**Fix.** [Each node compares the schedule with the round's state](../stalled-rounds.md). A missing second region is also named before a round is due.

**Tests.** `tests/administration/test_stalled_rounds.py` on real pools, and `tests/node/test_stalls.py`.

**Cost.** One route, one metric and one alert. A site's `/health` replies 503 during a stall, as it does for every notice.
