# Two clips of equal length pass for regular GOPs

**Open.** **Found by:** the property test, with seeds 990842 and 990940 of 1,000 new ones.

**How it showed.** A shared LeRobot video lacks frames of its second episode, whose clip then has the length of the first. The intact first episode is left out and named with the others. Nothing is misread.

**Cause.** The keyframes at 0, 55 and 110 equal those of a GOP size of 55, so the one at 55 confirms no boundary.

**Not fixed.** Accepting a regular keyframe at a range's start would also confirm a video that was encoded in one piece, whose GOP size equals the first episode's length and whose missing frame is in that episode. That would be a misread. This was reasoned, not tried.

**Test.** `tests/logs/test_undetectable_faults.py::test_episode_before_a_shortened_clip_of_equal_length_is_read`, which is expected to fail.
