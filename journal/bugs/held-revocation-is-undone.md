# During a recovery, revoking an administrator undid its revocations

**Found by:** a model testing the guards (`guards 7` of 0.5.0).

**How it showed.** Administrator X revoked two members, and Y then revoked X. For half of all key pairs, both members were active again.

**Cause.** Held changes were applied in the order of their authors' public keys, and a change of a key that is revoked by then is void.

**Fix.** A held change's key has the log state's sequence, which its write compares. Changes that 0.5.0 held sort before the new ones.

**The same mistake elsewhere.** The path that holds a revocation skipped two steps of the ordinary one. It now writes `key_withdrawals/`, and ignores a late copy of a completed request.

**Test.** `tests/node/test_route_access.py::test_held_revocations_apply_in_the_order_of_their_requests` and `test_late_copy_of_a_revocation_changes_nothing_during_a_recovery`

**Cost.** None.
