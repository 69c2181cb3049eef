# `site evaluate` and `model export` failed after a restore

**IDs:** pilot 9, site lead (forbidden export). **Found by:** a model running a pilot from the manual.

**How it showed.** They failed with `forbidden`.

**Cause.** The default list had a revision whose weights were lost, and a revision's configuration can be lost too.

**Fix.** The default list leaves such a revision out, with a warning. A lost configuration is replaced by the next round's of the same format, which has the same model and assets.

**Test.** `tests/site/test_exports.py::test_evaluate_and_export_do_without_blobs_that_a_restore_has_lost`

**Cost.** None.
