# A test of a node key's revocation failed once, unexplained

**Found by:** a full run under load (`known 70` of 0.5.0).

**How it showed.** `test_old_copy_of_a_node_undoes_no_revocation` failed once, and its output was not kept. With six copies on one busy core, one of them failed:
it expected "has not certified this node's key", and got "the pool is read-only". Whether the first failure was the same is unknown.

**Cause.** A race in the test. The old copy of the node is recovering, so it serves no revision, and the test's client sees no signature that would make it send its chain.
Only a witness in the background sends the chain, and the test gave that 3 s. The revoked key signed nothing for the site.

**Fix.** The test waits for that refusal, and fails if the node serves the site at any time before. It also waits for each recovery before a request with a timeout of 3 s.

**Test.** `tests/administration/test_key_rotation.py::test_old_copy_of_a_node_undoes_no_revocation`

**Cost.** None. The same entry's single failure of the script `abandoned_audit_without_offense` was not investigated.
