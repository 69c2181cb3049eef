# `camera_rename` refused a recording with two streams of one camera

**Found by:** a model testing the fix for [the default camera](camera-rename-ignores-default-camera.md), which caused it. No release had it.

**How it showed.** `data inspect` refused a bag with `/top/image_raw` and `/top/image_raw/compressed` under `--camera-rename /top/image_raw=top`, and an ALOHA file with `left_rect` and `left_raw` under `left_rect=top`.

**Cause.** Keys were compared by their words, without `raw`, `rect` or `compressed`. So the new key collided with the second stream, and an old key that named one stream exactly also renamed the other.

**Fix.** An old key matches by its words only if it names no camera of the recording exactly. A new key does not collide with another stream of the renamed camera.

**Test.** `tests/logs/test_camera_rename.py::test_one_of_two_streams_of_a_camera_is_renamed`

**Cost.** None.
