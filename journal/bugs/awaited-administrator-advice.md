# A pool that waited for an administrator blamed the sites

**Found by:** a model testing [the silence period](../silence-period.md), on real processes with a shifted clock.

**How it showed.** A pool of 0.5.0 with two administrators was paused for two hours, and upgraded within seconds while its site ran. The manual's `pool resume` failed with "read-only until enough sites have confirmed its state".
The status then asked the second administrator to start `coframe site run`. After a long outage, `pool revoke` of that administrator succeeded and changed nothing.

**Cause.** The messages and the manual predate the wait for administrators. Release 0.5.0 stored no contact, so its newest opening stands for it.

**Fix.** The refusal names administrators, and the status says that a revocation does not end the wait. The upgrade and the restore say who must answer, and the runbook names `--abandon-sites` for a departed administrator.
The wait itself stays. The stored replies of 0.5.0 have a later time than its opening, but the recovery's promises overwrite them.

**Test.** `tests/node/test_pool_mode.py::test_notice_says_for_whom_the_pool_waits_and_what_to_do`.
