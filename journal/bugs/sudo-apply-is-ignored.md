# A service ignored `sudo coframe site apply`

**ID:** `second clients 2` of 0.5.0. **Found by:** a model testing the clients.

**How it showed.** Root removed a source and applied that. The service's next three deltas had all 556 transitions of the removed source, and its next start failed with `Permission denied`.

**Cause.** Root's atomic write left a manifest of root with mode 0600, and the daemon took an unreadable manifest for an unchanged one.

**Fix.** The daemon declines rounds while the manifest is unreadable. Whatever root creates in a member's directory goes to the owner of that directory and its credentials (`assign_member_owner`).
Refusing root, or dropping its privileges, would have broken commands that write an export elsewhere. Giving every file to its directory's owner would have given a backup's keys to that owner.

**Tests.** In `tests/site/test_settings_monitor.py`: `test_daemon_declines_rounds_while_the_manifest_is_unreadable` and `test_files_that_root_creates_in_a_member_directory_belong_to_its_owner`, which needs root.

**Cost.** Up to three `lstat` calls for each file that root creates. A running site with two corrupt copies of its manifest now declines rounds.
