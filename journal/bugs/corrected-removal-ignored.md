# `remove-node --nodes 3` exited 0, and the pool shrank to 1 node

**IDs:** operator-e 4. **Found by:** a model testing the operator's tools.

**How it showed.** The command corrected a pending `remove-node --nodes 1` while all 5 nodes still served. No command could cancel the removal either.

**Cause.** It requested a prefix of the pending target, which had only one address.

**Fix.** It takes the further addresses from the current nodes, and the current count cancels a removal. The pool refuses both once the nodes have left etcd or drain.

**Test.** `tests/administration/test_interrupted_changes.py::test_larger_count_corrects_a_pending_removal`.

**Cost.** None.
