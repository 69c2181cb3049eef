# A node without a certificate adopted a late key set for the whole pool

**ID:** new; the fix of [a late key set](late-key-set-replaces-data-key.md) had left it.

**Found by:** a model testing that fix.

**How it showed.** A pool of three nodes was restored with an older `root-key.json`, and resumed. One node's key was then revoked, and the node kept running.
An administrator with the key sets that the restore lacked ran a key command through that node. It succeeded, and so replaced the restored pool's chain by one without its data key.

**Cause.** Only a certified node refused such a chain, but every node writes the chain that all of them use.

**Fix.** Every node refuses it.

**Test.** `tests/administration/test_outdated_root_key.py::test_key_set_that_a_member_sends_to_an_uncertified_node_replaces_no_data_key`

**Cost.** None.
