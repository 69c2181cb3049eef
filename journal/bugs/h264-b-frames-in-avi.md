# H.264 with B-frames in AVI was unreadable

**Found by:** a model testing the fixes to the log readers.

**How it showed.** Every clip failed with "the video has no frame at".

**Cause.** AVI stores decoding times only, and FFmpeg passes them on as presentation times.

**Fix.** Such a video is decoded from its start, and its frames are counted. Indexing checks that each packet gives a frame.

**Test.** `tests/logs/test_lerobot_alignment.py::test_avi_file_with_b_frames_is_aligned`, `tests/logs/test_lerobot_alignment.py::test_avi_file_with_undecodable_leading_frames_is_left_out`

**Cost.** Indexing decodes the video once, and each clip decodes all frames before it.
