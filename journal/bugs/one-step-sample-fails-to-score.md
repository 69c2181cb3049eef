# A sample of one step could not be scored

**Found by:** the site's existing tests. It came with [the rollout in one native call](../checking-node-gil.md), and was never released.

**How it showed.** A site scored no revision, and so sent no error report and wrote no tuned export.

**Cause.** The code unpacked a first and a last step, and a site's sample can have only one.

**Fix and test.** It indexes both. Thirteen tests in `tests/site/` fail without that, among them `test_site_model.py::test_report_is_sent_and_listed_unless_it_is_turned_off`.
