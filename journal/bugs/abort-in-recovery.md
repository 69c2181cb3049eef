# During a recovery, `pool abort` said that no round was in progress

**Found by:** a model testing other reports' leads (`follow-up 9` of 0.5.0).

**How it showed.** The disk was from between two rounds. The command exited 1 without naming the recovery, and the open round then published.

**Cause.** The command decided from the round on the old disk.

**Fix.** It waits up to 15 s for a serving pool, and otherwise says for whom the pool waits.

**Test.** `tests/administration/test_command_sequences.py::test_abort_names_a_recovery_instead_of_trusting_the_disks`

**Cost.** One more request.
