# A command with other logs changed the site's stored sides

**Found by:** a model testing the site daemon and its logs, by reading 0.5.0. The test reproduced it.

**How it showed.** `site disclosure --data OTHER` with large logs set `is_hashed` for good, and could replace the unit ambiguity.

**Cause.** Only `site finetune` used a copy of the held-out file.

**Fix.** Every command whose sources are not the site's uses a temporary copy.

**Test.** `tests/logs/test_sampled_changes.py::test_command_with_other_logs_does_not_change_the_sides_of_the_site`

**Cost.** None.
