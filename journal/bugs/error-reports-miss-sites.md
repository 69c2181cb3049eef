# Error reports miss some sites where the model is poor

IDs: dashboard 6 (fixed), found by a model that tried the dashboard in a browser; model 22 and known 27 of 0.5.0 (fixed in part), recorded in `site-error-reports.md`.

**How it showed.** Sites without a report looked healthy, a stopped site's finding vanished after three revisions, and a revoked site stayed in the red banner.

**Cause.** The pages listed only recent reports, and never compared them with the members.

**Fix.** `pool status`, `pool explain` and the dashboard count or name the sites whose error is unknown. A last finding stays, marked as old, until the site reports
again or is revoked. A high held-out ratio that the training episodes do not confirm now has its description in the table.

**Open.** A camera rotated by 15° gets no finding, nor does a site that was [memorized](#memorized-sites) before its first score. In `site-error-reports.md`, the training ratio exceeds the public one by up to 0.18 for upright cameras and
by 0.10 to 0.74 at 15°, and healthy held-out ratios reach 1.54. Both ranges overlap, so a lower margin names healthy sites. [On synthetic warehouses](../detection-attempts.md#a-lower-margin-for-error-reports-and-the-action-gap), neither
a lower margin nor the ratio with shuffled actions separates the cameras. A memorized site's report can equal that of a healthy site with unusual held-out episodes, so no rule on one report can.

**Tests.** `test_only_a_recent_report_shows_a_site_as_healthy` in `tests/administration/test_dashboard_statements.py`, and the expected failure
`test_site_where_the_model_is_worse_has_a_finding` in `test_explanation_causes.py`.

**Cost.** A site that turns its reports off keeps its last finding.

## Memorized sites

**Cause.** A finding needed a high training ratio in the same score. As the pool memorized a small site, that ratio fell, and the finding vanished although the held-out ratio stayed.

**Fix.** Any score of the report can confirm a held-out ratio that is still high, and the site keeps its first score in place of the seventh newest. The message's format is unchanged. A site of 0.5.0 benefits while that score is among its seven newest, or its best.

`python -m benchmarks.site_models.memorized`: sites of 8 training and 2 held-out episodes, in 16 revisions on each of three seeds. Nothing was tuned on them.

| Reports of | Count | With a finding, before | Now |
|---|---|---|---|
| Sites that are poorly served, on 256 further episodes | 96 | 54 | 78 |
| The other small sites | 192 | 0 | 0 |

Of the 18 misses, 16 are of one seed, on which neither rule changed anything. **Test:** the case "Memorized" of `tests/site/test_site_model.py::test_finding_depends_on_the_public_ratio_and_the_best_earlier_one`.

## The adapter's warp

We also tried the camera adapter's fit as evidence (`experiments/adapter_acceptance.py`). Its rotation term is 0.05 to 0.06 at six synthetic sites at 15°, and at most 0.01 at 46 upright ones, so it does separate them.
But those six sites were only 0.02 to 0.04 worse than with an upright camera, and within 0.02 of the public ratio or below it. A finding would name sites that the model serves well, and cost every site a fit. It was not built.
On real logs, where 15° costs far more, [the adapter is adopted](../camera-adapter.md#results) at most sites, and the report is of the adapted view.
