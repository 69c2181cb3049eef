# Read-only credentials answered a recovery without their log

**ID:** new; 0.5.0 has the same code.

**Found by:** a model testing the witness rules.

**How it showed.** The nodes returned to a snapshot from before the first site was enrolled. `pool status` ran on a read-only mount of the administrator's directory, as a monitoring job would.
The pool resumed, and served revision 0 although revision 1 was final. With a writable mount, it waited for the site.

**Cause.** A command that could not write the log's file did not read it either, and so promised with an empty log.

**Fix.** It reads the file, and keeps only later entries in memory.

**Test.** `tests/site/test_witness.py::test_administrator_reports_the_log_of_a_read_only_directory`

**Cost.** None.
