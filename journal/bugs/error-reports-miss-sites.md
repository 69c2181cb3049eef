# Error reports miss some sites where the model is poor

IDs: dashboard 6 (fixed), found by a model that tried the dashboard in a browser; model 22 (open), recorded in `site-error-reports.md`.

**How it showed.** Sites without a report looked healthy, a stopped site's finding vanished after three revisions, and a revoked site stayed in the red banner.

**Cause.** The pages listed only recent reports, and never compared them with the members.

**Fix.** `pool status`, `pool explain` and the dashboard count or name the sites whose error is unknown. A last finding stays, marked as old, until the site reports
again or is revoked. A high held-out ratio that the training episodes do not confirm now has its description in the table.

**Open.** A camera rotated by 15° and a memorized site still get no finding. In `site-error-reports.md`, the training ratio exceeds the public one by up to 0.18 for upright cameras and
by 0.10 to 0.74 at 15°, and healthy held-out ratios reach 1.54. Both ranges overlap, so a lower margin names healthy sites. [On synthetic warehouses](../detection-attempts.md#a-lower-margin-for-error-reports-and-the-action-gap), neither
a lower margin nor the ratio with shuffled actions separates the cameras. A memorized site's report can equal that of a healthy site with unusual held-out episodes, so no rule on one report can.

**Tests.** `test_only_a_recent_report_shows_a_site_as_healthy` in `tests/administration/test_dashboard_statements.py`, and the expected failure
`test_site_where_the_model_is_worse_has_a_finding` in `test_explanation_causes.py`.

**Cost.** A site that turns its reports off keeps its last finding.
