# Open: a node without a quorum accepts a revoked member for 30 s

**Found by:** a model reading the project's own records (`known 41` of 0.5.0).

**How it showed.** By reading. Such a node serves the head's weights and the status from its copy of the members. It serves no delta and takes no write.

**Cause.** `MAX_MEMBERSHIP_AGE_S` lets downloads continue through an election.

**Why it is open.** A limit of 0 would fail every site's download in each election, and a node cannot know at once that it is cut off. A revocation would have to wait until every node has confirmed it or has stopped answering. That was not built. The same entry lists that a token cannot be revoked without its key, and that requests can be replayed with `tls = false`.

**Test.** `tests/known_issues/test_withdrawn_access.py::test_node_without_a_quorum_authenticates_nobody`, an expected failure
