# A redacted report let a site recover a standing, and its replay omitted two gaps

- **Found by** a model testing the fix of [bug-open-report-shows-standings.md](open-report-shows-standings.md).
- **How it showed:** with an open round's redacted report, the 13th guess of another site's standing matched the signed summary: an `audit_timeout` in the restricted round 4.
  The site's replay printed no `Not checked` line for the unsigned reports. By reading, it printed none for an open round's `evaluation_failed` deltas either.
- **Cause:** the summary's leaves do not include the salt, and the standing was the only unknown part of a leaf.
- **Fix:** a redacted report has zeros for the commitments' signatures, which the leaves include. Sites never verified them, because they have no roster.
  The replay lists both omissions, and compares the site's own penalties with its proven entry.
- **Not chosen:** verifying a redacted report against the summary. Whatever allows that also allows the guess.
- **What sites still learn:** that some site has a standing, a penalty or a refused attempt, because the report is redacted. In format version 2, the record shows all penalties.
- **Test:** `test_guess_of_a_standing_cannot_be_tested_against_the_signed_summary` and the three after it, in `tests/administration/test_open_reports.py`.
- **Cost:** only administrators and auditors can tell a forged refusal of another site in a redacted report from the signed one.
