# A subsampled shared video was refused after a deletion

**Found by:** a model testing the fixes to the log readers.

**How it showed.** With rows at every second frame of a LeRobot v3 video, deleting the last episode from the metadata left out all others.

**Cause.** At another rate, the ranges had to end with the video.

**Fix.** At a whole multiple of the rows' rate, the video may last up to half as long again as the ranges. **Open**, because other faults give equal files: surplus frames inside a shared video, a video with twice the rate and a surplus frame for each row, and rows without the first one in a video with a surplus end. H.264 with B-frames in AVI stays unreadable.

**Test.** `tests/logs/test_lerobot_alignment.py::test_subsampled_shared_video_is_read_after_its_last_episode_was_deleted`; the open cases are in `tests/logs/test_undetectable_faults.py`.

**Cost.** A video whose header has a multiple of its true rate is misread if half or more of its episodes were also deleted from its end.
