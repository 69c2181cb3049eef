# The target of a revert counted as a stale best revision

**Found by:** a model testing the core, as a lead. It affects only format version 4, before its release.

**How it showed.** After a revert by 16 or more revisions to one of age 16 or more, the check of the result used the narrow standard error at once. That error
[reverts honest results](../small-pools.md) of a pool with a short recording, and is meant only for a pool that has had 16 revisions to improve. We confirmed the choice of the error, and did not measure the false reverts.

**Cause.** The rule counted `parent_revision − best_revision`, which includes the revisions that the revert has discarded.

**Fix.** It takes the difference of the [ages](../../docs/formats/version-4.md#reverts-and-ages), and the record has `best_age` for that. Without an administrator's revert the two counts are equal,
so [the rule's measurements](../version4-combining.md#the-check-of-the-result) still apply.

**Test.** `tests/aggregation/test_version4_rounds.py::test_revisions_that_a_revert_has_discarded_do_not_make_its_target_stale`.

**Cost.** One field in the records after a revert.
