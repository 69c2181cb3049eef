# A subsampled shared video was refused after a deletion

**Found by:** a model testing the fixes to the log readers.

**How it showed.** With rows at every second frame of a LeRobot v3 video, deleting the last episode from the metadata left out all others.

**Cause.** At another rate, the ranges had to end with the video.

**Fix.** The episodes are read if the video's [keyframes confirm their ranges](displaced-episodes-in-shared-video.md). A first fix accepted any video that was up to half as long again as its ranges, and misread a header with a multiple of the true rate.

**Open**, because two recordings have equal files:

- A video with twice its true rate in the header and a surplus frame for each row equals a subsampled one.
- Rows without the first one, in a video with a surplus end, equal rows whose times start at one period. `frame_index` does not decide, because a recorder that counts from 1 writes the same values as a deletion does. The episode is left out.

**Test.** `tests/logs/test_lerobot_alignment.py::test_subsampled_shared_video_is_read_after_its_last_episode_was_deleted`; the open cases are in `tests/logs/test_undetectable_faults.py`.

**Cost.** Such a video without clip boundaries is left out.
