# Open: a removed node's disk can offer a key for the next node with its index

**Found by:** a model reading the project's own records (`known 35` of 0.5.0).

**How it showed.** By reading. The test signs such an offer, and the administrator's check accepts it.

**Cause.** An offer is signed with the node's API certificate, which stays valid until `pool rotate-api-authority`. `remove-node` and `replace-node` do not run that.

**Why it is open.** No fix was built. Rotating the authority at each removal makes every operator's browsers and monitoring need a new certificate. The key set could instead list the revoked certificates, but sites of 0.5.0 would have to keep that field.

**Test.** `tests/known_issues/test_withdrawn_access.py::test_disk_of_a_removed_node_cannot_offer_a_key`, an expected failure
