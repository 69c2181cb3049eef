# Revoking an absent administrator resumed disks from before its sites

**ID:** new; the fix of [known 1](disks-before-first-sites-fork.md) had left it.

**Found by:** a model testing the witness rules.

**How it showed.** After a snapshot, the second administrator enrolled a site, which published revision 1. The nodes returned to the snapshot and waited for that administrator.
The first one revoked it, and the pool served revision 0 as its head, without the root key or a discontinuity.

**Cause.** A revocation during a recovery excused no site, but it excused an administrator, whose log alone names the sites that it has enrolled.

**Fix.** It excuses neither. A promise that the administrator made before its revocation still counts.

**Test.** `tests/node/test_pool_mode.py::test_pool_without_witnesses_awaits_each_member_that_may_hold_a_later_log`

**Cost.** A pool without witnesses needs the root key to resume without one of its administrators.
