# A pool that reverts far back hardly learns again (open)

- **ID:** an observation of the scale report. A model that tested old pools found it by reading.
- **How it shows:** a pool at revision 2,000 that returns to its genesis gains 0.008 in eight rounds, where a new pool gains 0.10 to 0.12 (`small`, three seeds).
- **Cause:** the outer rate falls as `full_rate_revisions / revision`, and a revert starts a revision with the next number.
- **Attempt:** [a rate that follows the base's age](combining-attempts.md#the-rate-after-a-revert) cures it, but changes the revision function and needs a field in the round record.
  Raising `gates.full_rate_revisions` works today, and the manual says so. `pool revert` does not do that itself, because nothing would lower the value again.
- **Test:** `tests/known_issues/test_learning.py::test_old_pool_that_reverts_to_its_genesis_learns_half_as_fast_as_a_new_one`, expected to fail. It sets the revision number, and runs no `pool revert`.
