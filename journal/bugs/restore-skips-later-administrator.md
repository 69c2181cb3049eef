# A restore did not wait for an administrator who was enrolled after the backup

**ID:** new in [the silence period](../silence-period.md)'s shortcut for restores.

**Found by:** a model testing the operator's tools, on real processes.

**How it showed.** After a backup, a second administrator is enrolled, abandons the sites and publishes with new ones. The first restores, and the abandoned sites return. `reconcile` exited 0, and a second revision 8 was published.

**Cause.** A restore counted as the administrators' answer if the *backup* had only one. The adopted log can have more.

**Fix.** The restore records whose log it has compared, as `restoring_key`. The recovery waits for every other administrator of the adopted log, and serves the sites no round record until it resumes.

**Cost.** None for a pool with one administrator. With several, the restoring one need no longer answer again.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_restore_awaits_an_administrator_who_was_enrolled_after_the_backup`
