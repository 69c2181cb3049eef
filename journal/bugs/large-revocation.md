# `pool revoke` of thousands of names stopped halfway

**IDs:** scale 6. **Found by:** a model testing old and large pools.

**How it showed.** It exited 1 with 1,726 of 8,000 sites revoked.

**Cause.** One transaction and two reads for each member, in one request that the client abandons after 20 s.

**Fix.** Batches of 500. A batch that loses against a key rotation is halved until single members remain.

**Test.** `tests/node/test_member_writes.py::test_many_revocations_share_transactions`

**Cost.** None.
