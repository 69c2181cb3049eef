# `reconcile` did not tell a second administrator that its directory was a copy

**ID:** new in [the rule of one original](enrollment-missing-from-log.md#a-second-copy-of-the-directory).

**Found by:** a model testing that rule, on real processes.

**How it showed.** A recovery waited for two administrators, and one had answered. The other had moved its directory to another disk. Its `pool reconcile` timed out, and said that each administrator must run `pool reconcile`. The only other advice was `--abandon-sites`.

**Cause.** The command checked its directory only while no administrator at all had answered.

**Fix.** It also checks while the recovery waits for its own member.

**Cost.** None.

**Test.** `tests/administration/test_copied_directory.py::test_copy_of_a_second_administrator_names_the_remedy`
