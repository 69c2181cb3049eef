# `remove-node` after an interrupted one removed nothing

**IDs:** operator-c 7. **Found by:** a model testing the operator's tools. Its report was lost, so the trigger below was found again from a one-line summary.

**How it showed.** `remove-node --wait` from 5 to 3 nodes was killed, and the change completed. A later `remove-node --wait` exited 0 with 3 nodes, after which the manual has the operator erase two disks.

**Cause.** The interrupted command's record made every later command its repetition.

**Fix.** Nothing tells a late repetition from a further change. Once the change is complete, `remove-node` and `add-node` without a count therefore fail, change nothing and ask for `--nodes`. The record stays, so a retry loop cannot shrink the pool twice.

**Test.** `tests/administration/test_interrupted_changes.py::test_repeated_command_changes_the_node_count_once`.

**Cost.** A repetition after the end of the change needs `--nodes`.
