# `site evaluate` blamed the pairing at a site whose action rotation worked

**Found by:** a model running a pilot from the manual (pilot 4 of 0.5.0).

**How it showed.** It warned that the model ignores actions, although the export's ratio was 0.489, and 1.275 with shuffled actions.

**Cause.** Both compared ratios omitted the site's action rotation.

**Fix.** The shuffled actions pass through the rotation, and are compared with the rotated ratio. The rotated 5-step ratio is printed too.

**Test.** `tests/site/test_clip_scores.py::test_shuffled_actions_are_compared_with_the_rotated_ones`, and `tests/site/test_exports.py::test_every_export_scores_the_logged_values_as_evaluate_does`

**Cost.** None.
