# A growth was explained as a lossy upgrade

ID: pilot 3 of 0.5.0, found by a model that ran a pilot from the manual.

**How it showed.** The first round after `pool grow-model`, or after a revert across it, was "Not comparable with earlier revisions". That heading replaced the causes of a real regression.

**Cause.** A round counted as converted if it had its own `base_weights`, which a widening has too.

**Fix.** It also needs a base revision of format version 1. A growth keeps its `configuration` cause, which lists the widths.
The first fix read that version from the header, where every genesis has 1. A later run of the case showed it. The version now comes from the base's configuration.

**Test.** `tests/node/test_status_statements.py::test_only_a_conversion_from_version_1_excuses_a_regression` and `tests/administration/test_genesis_growth.py`

**Cost.** After such a round, the status reads one more revision header and its configuration.
