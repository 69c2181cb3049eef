# A pool that reverted far back hardly learned again

- **ID:** an observation of the scale report. A model that tested old pools found it by reading. It is fixed in format version 4, and open in versions 2 and 3.
- **How it showed:** a pool at revision 2,000 that returned to its genesis gained 0.008 in eight rounds, where a new pool gains 0.10 to 0.12 (`small`, three seeds).
- **Cause:** the outer rate fell as `full_rate_revisions / revision`, and a revert starts a revision with the next number.
- **Fix:** [the rate follows the base's age](../combining-attempts.md#the-rate-after-a-revert). A revision's header holds its [age](../../docs/formats/version-4.md#reverts-and-ages), so a restore recovers it from the sites, and their replay checks it.
  Only an administrator's or a restore's revert lowers the age. Without one, the rate is that of version 3. A revert from before the upgrade does not count, because its record does not mark it.
- **Test:** `tests/administration/test_revert_records.py::test_pool_that_reverts_to_its_genesis_steps_as_far_as_a_new_one`, which runs `pool revert`.
  `tests/known_issues/test_old_formats.py` has the case of version 3, expected to fail.
- **Cost:** a new round format.
