# One episode with the pool's camera name replaced a site's logs

**Found by:** a model testing the fix of [bug-small-data-set-replaces-inputs.md](small-data-set-replaces-inputs.md).

**How it showed.** A site read its `cam_high` as the pool's `top`. A new data set of one episode with `top` reduced its training transitions from 3,564 to 198.

**Cause.** The pool's camera name was selected before the episodes with a stored side were considered.

**Fix.** A site keeps its only camera while the recordings with the pool's are all new and have fewer transitions. If those also have the site's camera, the two are distinct, and the pool's is used. A [later fix](new-recordings-change-inputs.md) removed the comparison of transitions.

**Test.** `test_recordings_with_the_camera_of_the_pool_do_not_replace_that_of_a_site` in `tests/logs/test_column_identity.py`.

**Cost.** A site that must change at once sets `camera`, or `camera_rename` to use both.
