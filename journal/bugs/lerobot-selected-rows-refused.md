# Subsampled LeRobot episodes were refused, and AVI files misread

**Found by:** a model testing the fixes to the log readers.

**How it showed.** Rows at 5 fps of a 30 fps video were left out, as were episodes whose idle rows had been deleted in the middle and at the end. With B-frames in AVI, all readable frames were one row off. A shared video that was longer than its ranges had no note.

**Cause.** Rows that skip frames had to reach the video's end within 0.75 row periods. AVI's header has only decoding times.

**Fix.** Rows with exactly the frames' times may end earlier, by up to half their duration. Only MP4 and QuickTime headers replace reading the packets. A differing duration is noted. [Keyframes locate the difference](displaced-episodes-in-shared-video.md).

**Test.** `tests/logs/test_lerobot_alignment.py::test_rows_that_select_frames_can_end_before_the_video`, `tests/logs/test_lerobot_alignment.py::test_avi_file_with_b_frames_is_aligned`

**Cost.** Indexing reads AVI files whole.
