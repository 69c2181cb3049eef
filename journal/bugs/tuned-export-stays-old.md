# A failing tuned export left an old file, and the site looked healthy

**Found by:** a model reading the code. The test reproduced it.

**How it showed.** If fine-tuning or the write failed, `tuned_export_path` kept an earlier revision. Only the log said so; `site status` had no notice and `/health` replied with 200.

**Cause.** The background job only logged its failure. The daemon checked that the path is writable, which misses every other cause.

**Fix.** A failure is a notice until a tuned export succeeds or the setting is removed. The old file stays, because a controller may be loading it, and its metadata names its revision.

**Test.** `tests/site/test_site_model.py::test_failed_tuned_export_is_a_notice`

**Cost.** None.
