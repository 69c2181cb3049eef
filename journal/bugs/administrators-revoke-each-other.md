# Two administrators revoked each other

**IDs:** node-changes 3. **Found by:** a model testing the node changes.

**How it showed.** Both commands exited 0, and the pool had no administrator.

**Cause.** Write skew: the check for a remaining administrator read a snapshot, and the transaction compared only the changed member.

**Fix.** [The caller's record](revoked-key-finishes-request.md) is compared. Two administrators could still each revoke themselves through the API, so a transaction that removes an administrator also compares one that remains.

**Test.** `tests/node/test_member_writes.py::test_concurrent_revocations_leave_an_administrator`

**Cost.** None measurable.
