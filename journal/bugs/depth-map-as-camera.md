# A depth map was read as the camera

**Found by:** a model trying public bug reports (public-reports 4 of 0.5.0).

**How it showed.** In the namespace `/depth_camera`, the depth topic was the default, or another camera was taken without a choice. `16UC1; jpeg compressed` was trained on.

**Cause.** Any key with the word `depth` counted as a depth map, and if all had it, the first was read. No encoding was consulted.

**Fix.** A bag's candidates exclude topics whose first message has one channel of 16 bits or more, also as the original encoding in `format`. LeRobot's gray videos of over 8 bits are refused too. The name decides only among 8-bit images: its last part that says depth or color counts, and `depth_camera` says neither. Such a depth map is never a default, nor the counterpart of a pool's camera.

**Test.** `tests/logs/test_representations.py::test_depth_map_is_recognized_by_its_encoding` and the three tests after it

**Cost.** Indexing a bag with several image topics reads one more block of each.
