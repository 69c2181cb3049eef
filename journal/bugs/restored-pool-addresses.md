# After a restore, credentials and invitations kept old addresses

**IDs:** first-pass operator 5. **Found by:** a model testing the operator's tools.

**How it showed.** `pool nodes` did not update credentials from before a growth, and `pool enroll` copied their one address into invitations.

**Cause.** Both took generation 0 of the node set to mean that the nodes had never changed. A restored pool starts at generation 0.

**Fix.** Both use the nodes' addresses whenever the credentials share one with them.

**Test.** `tests/administration/test_interrupted_changes.py::test_credentials_learn_the_nodes_of_a_restored_pool`, `tests/node/test_membership.py::test_invitation_omits_an_address_that_the_pool_no_longer_has`.

**Cost.** None.
