# A recovery that abandons a site's key rotation locks the site out

**ID:** new; 0.5.0 has it too.

**Found by:** the search of recovery schedules, once it drew rotations: 2 of 200.

**How it showed.** A site rotates its key while too few others are online to make that final. The nodes return to older disks, and resume without that site. Its new key is then not enrolled.

**Cause.** `site rotate-key` deleted the previous key once the site itself had stored the entry.

**Fix.** A rotation keeps the last 8 replaced keys in `credentials.previous.json`. A daemon or command whose key is refused repeats the rotation with whichever of them the pool has, and a new key.
My first version sent the abandoned key again. The search stalled on that in 2 of 200 schedules: disks that had the rotation still listed its key as used.
Deleting a key once its successor is final was the first idea, but a discontinuity can abandon a final rotation too. A kept key gives a thief nothing, since the current one is beside it.

**The search had hidden a second bug.** Three of its steps signed a further discontinuity, or reissued the site, if a schedule with a rotation stalled. In those stalls a *recovery* waited for a running site:
the pool knew it by the previous key, or by the new key of a rotation that a reissue had overtaken. The operator was told to abandon a site that was online and held the log. The steps could also have masked any other stall in such a schedule.
The witness now tries each key of its directory, and all three steps are deleted.

**Cost.** A member that is refused, and has rotated before, sends up to 8 more requests for each attempt.

**Test.** `tests/administration/test_abandoned_rotation.py` on a real node, `tests/deterministic/recovery/test_scripted_outages.py::test_site_takes_part_after_a_recovery_has_abandoned_its_key_rotation`, and the search, whose sites run the real witness.
