# Restored disks served the sites a round record that a discontinuity may have abandoned

**Found by:** a model reading [the silence period](../silence-period.md). The simulator reproduced it.

**How it showed.** A backup of a pool with two administrators is restored. While the recovery waits for the second one, a site gets the backup's round record. A site of a later chain with lower round numbers would ignore its own rounds from then on.

**Cause.** Such a restore, and release 0.5.0, store no `contact_ms`. The count of the promises then used the newest opening's time, but the check of `GET /v1/round` took the contact as current.

**Fix.** Both use `get_contact_ms`.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_restored_pool_serves_no_site_a_round_record_that_a_discontinuity_may_have_abandoned`
