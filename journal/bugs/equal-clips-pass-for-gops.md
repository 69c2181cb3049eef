# Two clips of equal length pass for regular GOPs

**Open.** **Found by:** the property test, with seeds 990842 and 990940 of 1,000 new ones.

**How it showed.** A shared LeRobot video lacks frames of its second episode, whose clip then has the length of the first. The intact first episode is left out and named with the others. Nothing is misread.

**Cause.** The keyframes at 0, 55 and 110 equal those of a GOP size of 55, so the one at 55 confirms no boundary.

**Failed fix.** Every keyframe counted as a clip's start if there was one for each episode, the GOP sizes were not all equal, and only one GOP, of the largest size, differed from its range.
Both seeds then passed. So did 300 new seeds of each LeRobot v3 writer, and 300 seeds selected for equal clips, with no misread.

But those writers start a GOP at every episode. An encoder that takes the video in one piece can miss a scene cut. With a GOP size of 55, a first episode that lacks 3 of its 55 frames, and no keyframe at the second,
the video has the same frame count, keyframes and ranges as the case above. The fix read three frames of the second episode as the first one's. It replaced a named refusal by a silent misread, so it was undone. No rule on keyframes and ranges can separate the two videos.

**A misread without the fix.** A longest GOP that occurs only once already counts as a clip, which videos with short clips need. If it is a regular GOP that ends exactly at the range of a shortened episode, that episode is misread, and its files again equal a harmless fault's.
In a model of 100,000 videos in one piece, an episode with missing frames, or a later one, was confirmed in 174, and in 177 with the fix. Each had four episodes and a GOP size of 30 to 69 frames, one shortened episode, and a keyframe at half of the cuts.

**Tests.** In `tests/logs/test_undetectable_faults.py`, `test_episode_before_a_shortened_clip_of_equal_length_is_read` and `test_shortened_episode_whose_range_ends_at_the_only_regular_keyframe_is_not_misread` are expected to fail.
`test_shortened_first_episode_with_the_keyframes_of_two_equal_clips_is_not_misread` fails with the undone fix.
