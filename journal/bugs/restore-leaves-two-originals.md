# A restore left two original directories

**ID:** new; a gap in [the rule of one original](enrollment-missing-from-log.md#a-second-copy-of-the-directory).

**Found by:** a model testing that rule, on real processes.

**How it showed.** A pool is restored from `pool/`. With `restored/admin`, its sites are abandoned and new ones publish. Two hours later the nodes are lost again, the same restore command is repeated, and the abandoned sites return.
`reconcile` exited 0, and a second revision 4 was published.

**Cause.** The output became the original, and the source stayed one. The source has the same key, but not the entries that the output acknowledges.

**Fix.** The restore marks the source as a copy, [before its output can answer](interrupted-restore-leaves-two-originals.md). A read-only source cannot record that, so its output is a copy.

| Option | Why it lost |
|---|---|
| The output is always a copy | Every restore would need `--no-other-copies`, and the source could still answer. |
| The source gives way once the output is used | That needs the source's path, and a move would leave two originals again. |

**Cost.** A restore cannot tell a trial from a real loss. After a trial from the original, or to repeat a restore from the same source, the operator passes `--no-other-copies` once. The restore and `reconcile` both say so.

**Test.** `tests/administration/test_copied_directory.py::test_second_restore_from_the_same_directory_does_not_answer_for_the_administrator`. The tests of earlier releases' backups kept using the source, and now use the output, as the manual says.
