# A node that failed every upload raised no alert

A lead from a model that tested the running pool: the sites' `/ready` probes are 80% of a node's requests.

**How it showed.** In `promtool test rules`, with 800 probes and 20 failed uploads a minute, `CoframeServerErrors` stayed silent.

**Cause.** Its 5% is a share of all requests.

**Fix.** `CoframeUploadErrors` fires if a node fails most requests of the payload route or the answer route. It fired in that test, and not for a node that failed 1%.
Commitments are left out, because a healthy node sheds them with 503.

**Test.** `test_upload_alert_selects_exactly_the_routes_that_store_a_body` checks the rule's routes. CI has no `promtool`, so it does not evaluate the rule.

**Cost.** Operators must copy the new rule.
