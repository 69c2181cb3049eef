# The Python API raised NumPy's errors

**IDs:** site 19, pilot 15. **Found by:** a model testing the site, and a model running a pilot from the manual.

**How it showed.** Ragged arrays, axes that do not broadcast and a wrong feature width gave `ValueError`.

**Cause.** Those inputs were not checked.

**Fix.** They raise `ShapeError`.

**Test.** `tests/model/test_export.py::test_wrong_shape_is_a_shape_error`

**Cost.** None.
