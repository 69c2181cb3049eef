# An interrupted `remove-node` stopped the rounds, and the status showed no cause

**Found by:** a second model testing the operator's tools of 0.5.0 (`second operator 4`).

**How it showed.** The command was killed after its request to go from three nodes to one. The nodes completed the removal, and no round opened again.

**Cause.** Only the root key can lower the region threshold, and the command does that after its request. Lowering it first would let one region sign alone in a pool whose removal is then refused.

**Fix.** The status names the cause, and the two commands that complete the change.

**Test.** `tests/administration/test_command_sequences.py::test_status_names_a_removal_that_has_not_lowered_the_region_threshold`

**Cost.** The pool still waits for the operator.
