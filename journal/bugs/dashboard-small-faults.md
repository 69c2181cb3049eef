# Small faults of the dashboard

ID: dashboard 6 of 0.5.0, found by a model that tried the dashboard in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A revoked member was told to run `coframe pool token` | One remedy for every refused token | It also says that such a member needs an invitation |
| A viewer read "3 more of these sites: sites whose names ..." | A placeholder stood for the list | The notice has a form without names |
| An invited site had "No delta in the last 7 rounds" | Every round counted as missed | A site that never joined has missed none |
| No page showed an organization | No column | Both site pages show it |
| `?name=SOUTH` found no member | An exact lookup | It falls back to the search's comparison |
| "4 of the quorum's 3 organizations", "last 1 rounds" | Wording | "4 organizations, quorum 3", "last 1 round" |
| Orange text had a contrast of 3.8:1 | The color | A darker one, above 4.5:1 |

A viewer's notice of unauthorized members or settings quoted the node's error, which can name a member. It now has a fixed text.

**Tests.** `tests/node/test_status_statements.py`, `test_notice_says_for_whom_the_pool_waits_and_what_to_do` in `tests/node/test_pool_mode.py`, and `test_site_page_ignores_the_letter_case` in `tests/administration/test_dashboard.py`.

**Cost.** A name that does not match exactly costs one listing of the members.
