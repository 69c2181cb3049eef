# `pool status` exited before it had given its log to a recovery

**Found by:** a model testing the fix of [the slow status](slow-status-with-lost-region.md), which caused it. No release has it.

**How it showed.** A node returned from a snapshot that lacked a revocation, and waited for the administrator's log. One `pool status` ran over a delayed link.

| Round trip | Before that fix | With it | Now |
|---|---|---|---|
| 0.3 s | The pool resumes | It resumes, but the command prints "recovering" | It resumes |
| 0.5 and 0.6 s | It resumes | The command exits with 0, and the pool still waits (3 runs of 3) | It resumes |

`pool revoke` says that any command with the administrator's directory gives the change to a recovery.

**Cause.** A command waits 2 s for its witness, which then continues during the command's requests. `status`, `members`, `nodes` and `explain` now send theirs at the start,
so they exited after those 2 s, with a result from before the synchronization.

**Fix.** These commands wait up to 10 s for the synchronization, and repeat their requests if it met a recovery.

**Cost.** Where the synchronization takes over 2 s, so do they. The times between regions in the linked entry were not measured again.

**Test.** `tests/client/test_read_only_commands.py`.
