# The report of an open round disclosed offenses of restricted rounds

- **ID:** clients-g 4. **Found by** a model testing the clients.
- **How it showed:** after `delta_access=open`, any site read another's name and its `audit_timeout` of an earlier round, although that site declined every open round.
- **Cause:** sites got the whole report, whose `standings` and `penalties` accumulate over all rounds and sites.
- **Fix:** a site reads the whole report only if it has no standing, no refused attempt and no penalty of an absent site. Otherwise it gets a copy without those, and without the salt.
  No signature covers that copy, so its replay compares it with the signed result and revision, and recomputes the verdicts and the update as before.
- **Not chosen:** only refusing such reports. Standings never expire, so one offense would have ended the sites' recomputation of all later open rounds.
- **What sites still learn:** the penalties of the sites that take part in an open round, which can come from restricted rounds. The open round's weights show them anyway.
- **Test:** `tests/administration/test_open_reports.py`.
- **Cost:** one more endpoint. In a redacted report, the entries of other sites' refused deltas are not proven against the signed summary. A site's replay with an earlier release fails on such a round with `forbidden`.
