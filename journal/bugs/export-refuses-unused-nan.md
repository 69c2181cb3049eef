# An export refused NaN in a column that the pool does not use

**Found by:** a model testing the clients, by reading. The test reproduced it.

**How it showed.** `WorldModel.predict_step` raised `ShapeError` for NaN in a column that, by the manual, has no effect.

**Cause.** The check for finite values covered all columns of the actions and states.

**Fix.** `WorldModel` replaces the values of columns with a scale of 0 before the check.

**Test.** `tests/site/test_exports.py::test_export_accepts_nan_only_in_an_unused_column`

**Cost.** One copy of the vectors in each call.
