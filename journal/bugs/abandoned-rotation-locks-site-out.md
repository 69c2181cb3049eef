# A recovery that abandons a site's key rotation locks the site out

**ID:** new; 0.5.0 has it too.

**Found by:** the search of recovery schedules, once it drew rotations: 2 of 200.

**How it showed.** A site rotates its key while too few others are online to make that final. The nodes return to older disks, and resume without that site. Its new key is then not enrolled.

**Cause.** `site rotate-key` deletes the previous key once the site itself has stored the entry.

**Open.** The site needs `pool enroll --reissue`. It could keep the previous key until the entry is final, and repeat the rotation with it. The test runs the simulator's copy of the command, which a fix must change too.

**Test.** `tests/deterministic/recovery/test_scripted_outages.py::test_site_takes_part_after_a_recovery_has_abandoned_its_key_rotation`, an expected failure.
