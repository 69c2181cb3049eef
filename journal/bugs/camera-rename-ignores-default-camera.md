# `camera_rename` did not apply to the default camera

**Found by:** a model reviewing the fixes to the clients.

**How it showed.** Four bags had `/top/image_raw` and two had `/cam_high/image_raw`. With the manual's `--camera-rename cam_high=top` and no `camera`, `data inspect`, `site join` and `site run` read 4 of the 6 episodes. With `top=wrist,wrist=top`, a site silently read a bag's other camera as the pool's.

**Cause.** A comparison of renamed trees with trees that have the new names showed three:

- The default camera was chosen by the old keys, including the order and the test for depth maps, and two cameras with one new name were not rejected.
- Within one format, default cameras had to have equal keys, so the new key `top` did not join `observation.images.top`.
- The old key `cam_high` did not name `/cam_high/image_raw`, although it does as `camera`.

**Fix.** The default is chosen by the new keys. A new key joins each camera that it would select as `camera`. An old key without separators also matches by its words. All three commands now read the 6 episodes.

**Test.** `tests/logs/test_camera_rename.py`

**Cost.** A recording in which a new key names two cameras is unreadable and named. So `cam_high` must be given in full for a bag that has both `/cam_high/image_raw` and `/cam_high/image_raw/compressed`.
