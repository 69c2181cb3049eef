# `pool explain` printed weights that the round had not used

**IDs:** operator-d 4. **Found by:** a model testing the operator's tools.

**How it showed.** In a round of format 4 with the gates' weights 256, 256 and 1, the cap was 1, so all three deltas counted equally. `pool explain` printed 1.000, 1.000 and 0.004.

**Cause.** `list_contributions` applied the cap to its estimate of the effects, but returned the verdicts' weights. The table, the causes, `--json`, `--csv` and the dashboard's tables and chart "Weight in the average" all use it.

**Fix.** It returns the capped weights for a round that combined its deltas, and the row's message gives both values. The outcome `damped` still depends on the gates' weight, since the cap is no fault of the site. An open round has no cap yet, and `site status` has only the site's own verdict, so both show the gates' weight, as the manual now says.

**Test.** `tests/administration/test_weight_cap.py::test_contributions_have_the_weights_of_the_average`, `tests/administration/test_weight_cap.py::test_round_with_a_damped_delta_publishes_capped_weights_and_replays`.

**Cost.** None.
