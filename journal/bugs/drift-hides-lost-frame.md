# Drifting row times hid a lost video frame

**IDs:** logs 4 and 15, same kind. **Found by:** a model running the property test with 420 new seeds.

**How it showed.** Seed 880004 of the property test gave 27 rows whose clock is 4.9% slow, and a video of 27 frames that lacks frame 11. Every later row got the next row's frame, and `data inspect` reported nothing.

**Cause.** The drift reached half a period exactly at the gap, so each row was within the tolerance of a consecutive frame.

**Fix.** A gap between matched frames must also be in the rows' times, or the episode is left out.

**Test.** `tests/logs/test_fault_properties.py::test_drifting_rows_do_not_hide_a_lost_frame`

**Cost.** None measured.

**The other failing seed.** With 880204, a video topic changes from 40 to 60 ms within an episode and loses the message before a keyframe. The step from frame 38 to 40
lasts 80 ms, which is within half a period of the episode's mean period, so it is used, with the right frames and the mean action of both intervals. The test expects
consecutive frames. Ending the episode at such a loss would fragment streams in which every frame is a keyframe, so [the reader skips that step](mean-period-hides-lost-frame.md).
