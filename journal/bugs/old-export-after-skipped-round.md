# A returning site kept an old export if the last round was skipped

**IDs:** first-pass lead (old export). **Found by:** a model testing the clients.

**How it showed.** By reading; the test reproduces it.

**Cause.** A skipped round downloads no weights, and the export waited for them.

**Fix.** With `export_path`, the site downloads the head's weights.

**Test.** `tests/site/test_local_faults.py::test_site_that_returns_after_a_skipped_round_exports_the_head`

**Cost.** One download, which the next round usually needs anyway.
