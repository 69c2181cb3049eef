# A site's exports did not take its logged values

**IDs:** site 6, pilot 2, site lead (stale rotation). **Found by:** a model testing the site, and a model running a pilot from the manual.

**How it showed.** With `action_scale`, the export scored 1.1 where `site evaluate` gave 0.06. `model export` omitted the action rotation and the fixed frame.

**Cause.** The readers convert the logs to the pool's inputs, and no export knew of that. `model export` had its own code.

**Fix.** `build_site_export` serves all four exports. `adapt_stem` folds the factors, the column order, unused columns and the stride into the stem. The daemon stores that layout, and keeps its column order across rescans. Only the daemon stores a rotation, and it drops one that no held-out episode can check.

**Test.** `tests/site/test_exports.py::test_every_export_scores_the_logged_values_as_evaluate_does`

**Cost.** A controller that converted its inputs for a 0.3.0 export must stop doing so.
