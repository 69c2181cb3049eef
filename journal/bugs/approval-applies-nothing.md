# `pool approve` reported a reinstatement that it did not apply

**Found by:** a model testing the guards (`guards 12` of 0.5.0).

**How it showed.** The auditor had moved to another organization since the proposal. The command exited 0, and the auditor stayed revoked.

**Cause.** An equal `invitation_hash` counted as proof that an earlier copy of the approval had been applied, but a reinstatement does not change that hash.

**Fix.** A change counts as applied if the record equals the proposed one, or has the proposal's *new* invitation. Anything else is a `conflict`.

**Test.** `tests/node/test_approval_effects.py::test_approval_of_a_member_that_has_changed_is_a_conflict`

**Cost.** None.
