# Episodes of a shared video were displaced

**Found by:** models testing the fixes to the log readers.

**How it showed.** A frame that was missing or inserted inside a LeRobot v3 video with nominal ranges shifted all later episodes, with only a note. A video whose header had twice its true rate was read at every second frame if its last episodes had been deleted.

**Cause.** Any difference between the video's duration and the ranges was taken to be at its end.

**Fix.** LeRobot concatenates one clip for each episode, so a keyframe that ends a GOP early marks an episode's start. A video that is too short, or has another rate and duration, is read up to the last boundary that such a keyframe confirms. This replaces the rule that a subsampled video may be half as long again as its ranges. A surplus at the end is common, so a longer video loses only the episodes that its keyframes show to be displaced. At another rate, no clip may start inside a range either: a first version took one coincidence for a confirmation, which the property test found.

On 96 videos of real frames from SVT-AV1, x264 and x265, no episode was misread after a missing frame, and none was refused for a surplus end or a deletion.

**Open.** A video that was encoded in one piece has no such keyframes, nor has a clip whose length is a multiple of the GOP size. Its files equal those of a harmless fault. Surplus frames inside it are misread. If it is short or subsampled, intact episodes are left out.

**Test.** `tests/logs/test_lerobot_alignment.py::test_episodes_that_a_shared_video_displaces_are_left_out` and the tests around it; the open cases are in `tests/logs/test_undetectable_faults.py`.

**Cost.** Indexing reads the packets of a video whose duration differs from its ranges. One without clip boundaries that only lacks its end now loses all of its episodes.
