# One damaged member let an honest site stop the pool

**IDs:** second-pass metadata 1. **Found by:** a model testing the fixes to the metadata store. No release has the bug.

**How it showed.** After one changed bit in `settings`, a follower missed the opening of a round. In the second before it was replaced, a site showed it that round's record through `POST /v1/rollback`. The whole pool became read-only until the site was revoked.

**Cause.** The decision rested on one member's read, and the write of `read_only` did not depend on it.

**Fix.** That write expects the round state that was read, and every member evaluates the comparison on its own database. The same holds for the check of a rejoining node. The damaged node itself can still answer `true` and log `pool_rolled_back` until it is replaced.

By reading: sites can hold two records of one round after a rollback. A restore adopts one, and the other then stopped the restored pool while that round was its newest. Such a record is no longer a proof.

**Test.** `tests/node/test_rollback_proof.py`.

**Cost.** None.
