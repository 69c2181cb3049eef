# An outdated `nodes.hashes` kept an upgraded node from starting

**IDs:** operator-c 6. **Found by:** a model testing the operator's tools. Its report was lost, so the trigger below was found again from a one-line summary.

**How it showed.** This release's `replace-node --host` moved a node of a pool of 0.3.0. At its upgrade, the new node exited with "nodes.json does not match nodes.hashes".

**Cause.** The command writes both files, and 0.3.0 then replaces only `nodes.json`. `add-node` and `restore` write the hashes too.

**Fix.** `nodes.hashes` also has the generation. A valid node set with a higher one that differs in another field too is an earlier release's write, and the node hashes it again. Damage to another field is refused as before.

A change that 0.3.0 started and cancelled can alter only the generation, which cannot be told from a bit flip, and the node still exited. It now writes back the content that the hashes confirm.
That is a state that it once had, with the same addresses, so a damaged generation does not spread, and it adopts a real one from the metadata again.

**Test.** `tests/node/cluster/test_start_state.py::test_a_node_set_that_an_earlier_release_saved_without_hashes_is_accepted`, and `test_nodes_start_after_an_earlier_release_has_cancelled_a_change`, which puts back old hashes and does not run 0.3.0. Two earlier assertions expected a refusal of a raised generation; they now expect the hashed content.

**Cost.** Damage that raises the generation and changes a second field to a valid value passes. Writing back the hashed content needs free space.

**Review.** A model that did not write the fix found the two changed assertions as strict: each requires the exact hashed content, so a raised generation is still never used, and a lowered one or another changed field must still be refused.
On 3 real nodes, release 0.3.0 requested and cancelled a growth, which left one node at generation 4 with hashes of generation 2. After a rolling upgrade that node started and had generation 4 again, and the pool grew to 5 nodes.
