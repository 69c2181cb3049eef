# A skipped round's reasons changed afterwards

ID: dashboard 4. Found by a model that tried the dashboard in a browser.

**How it showed.** "Suspended, so not on the roster" vanished with the suspension, and a later revocation became a reason for the skip.

**Cause.** The explanation used the members' present states.

**Fix.** It uses only stored records: the report's standings, and the rosters of the round and of its base.

**Test.** `test_skipped_round_takes_suspensions_from_its_report` in `tests/administration/test_explanation_causes.py`. In Chromium: `tests/administration/test_dashboard_history.py`.

**Cost.** No record tells a revocation from a new invitation, so the cause names both. A site that was revoked during the round is listed as absent.
