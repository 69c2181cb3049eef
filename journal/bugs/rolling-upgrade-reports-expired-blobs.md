# A rolling upgrade from 0.2.0 reported expired blobs as lost

**IDs:** operator-d 3. **Found by:** a model testing the operator's tools.

**How it showed.** Three nodes of release 0.2.0 had `retention_round_count = 1`. After the first was upgraded, `pool status` said "4 blobs are lost", and after the second "8 blobs". After the third, nothing was lost.

**Cause.** A node deletes and checks by the longest retention that the nodes have published, and no record meant unlimited. A node of 0.2.0 publishes none, but deletes its pieces by its own setting.

**Fix.** While a node has no record, the others still delete nothing, but they do not check the submissions that the longest published retention lets expire. Excusing only those that cannot be rebuilt would not suffice: with one old node left, they would count as lacking a piece. A node with the setting 0 now publishes it if another node has a record, so that one mistyped setting hides no loss. The presumption is not stored in `nodes/expired_round`, and the rounds are checked again when it ends.

**Test.** `tests/node/test_ledger_catalog.py::test_nodes_that_publish_no_retention_are_presumed_to_have_that_of_the_others`, `tests/storage/blobs/test_archive_faults.py::test_round_that_nodes_of_release_0_2_0_have_expired_is_not_lost`.

**Cost.** Nodes of 0.3.0 with the setting 0 have no record either. Until one of them is upgraded, a node with a retention does not repair its pieces of older rounds, as under 0.3.0.
