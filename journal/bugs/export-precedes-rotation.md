# `export_path` lacked a rotation fitted for its revision

**IDs:** first-pass clients 9. **Found by:** a model testing the clients.

**How it showed.** The export scored 1.76, and `site evaluate` 0.013.

**Cause.** The rotation is fitted in the background, after the export.

**Fix.** `ExportWriter` writes the revision again when the rotation has changed.

**Test.** `tests/site/test_exports.py::test_export_gets_a_rotation_that_is_fitted_for_its_revision`

**Cost.** With `export_path`, the daemon keeps one more copy of the weights in memory.
