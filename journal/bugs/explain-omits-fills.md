# `pool explain` did not show the fills

ID: a part of replay 3 of 0.5.0, found by a model that tested the revision function.

**How it showed.** A site was listed as refused, with weight 0, while the round combined its earlier delta at its whole weight.

**Cause.** The explanation read only the round's submissions.

**Fix.** `pool explain`, its JSON (`fill_weights`) and the round's page list each fill of a published round, from the report's review. No gate measures a fill, so it has no effect and is never named as a cause.

**Test.** `tests/node/test_status_statements.py::test_explanation_lists_the_fills`

**Cost.** One field.
