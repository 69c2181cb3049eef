# An old copy of a node refused its witnesses, which never sent it their trust chain

**Found by:** a test that failed once under load (`known 70` of 0.5.0).

**How it showed.** `test_old_copy_of_a_node_undoes_no_revocation` failed once, and its output was not kept. With six copies on one busy core, one failed:
it expected "has not certified this node's key", and got "the pool is read-only".

**Cause.** The first guess was a race with the test's timeout of 3 s. But a version of the test that waited for the refusal never got it.
If a witness's epoch is later than the node's, the node verifies the report, and an old copy does not know the key that signed it. It answered `invalid_signature`.
A client sends its chain only after a *signed* reply with an older `trust_version`, so the pool waited until `pool reconcile`, or until another request got such a reply.
In the test, that depended on whether the witnesses had stored an entry under the new key before the stop, and on the order of two random nonces. The revoked key signed nothing that the site accepted.

**Fix.** After `invalid_signature`, a witness sends its chain and repeats the report.

**Test.** `tests/administration/test_key_rotation.py::test_old_copy_of_a_node_undoes_no_revocation` now always takes that path. It waits for the refusal, and fails if the node serves the site at any time before.

**Cost.** One request after such a refusal. The same entry's single failure of the script `abandoned_audit_without_offense` was not investigated.
