# A repeated `pool abort` or `revert` applied twice

**Found by:** a model that checked each command for the effect of a repetition.

**How it showed.** `pool abort` was killed after its request and repeated, and aborted the next round too. A repeated `revert` likewise discarded a second round. A repeated `replace-node` refused its own incomplete output.

**Cause.** The first two act on whichever round is current.

**Fix.** Each records its target in the credentials directory until its outcome is known. A repetition finishes that command, or says that it has taken effect and changes nothing. `replace-node` marks its output as incomplete until it ends.

**Test.** `tests/administration/test_repeated_commands.py::test_repeated_abort_spares_the_next_round`, `test_repeated_revert_applies_to_one_round`, `tests/administration/test_node_replacement.py::test_interrupted_replacement_can_be_repeated`.

**Cost.** After an interrupted command, a further abort or revert may have to be given twice. With read-only credentials both run without the record. A kill between the record's deletion and the exit counts as a complete run.
