# A bag that is logged in bursts has no steps, or false ones

**Partly open.** **Found by:** a model reviewing the fixes to the clients.

**How it showed.** A camera ran at 35 fps, and its messages got their log times in bursts of 3 or 4, every 100 ms. At steps of 3 frames, release 0.3.0 read 498 steps of 700 frames. Since [the fix for hidden losses](mean-period-hides-lost-frame.md) none is read, and the site names each clip. At steps of 4 frames, 102 were read, of which 1 had 4 frames.

**Cause.** Steps are cut by log time, and the frames of a burst have nearly one time. The pause between two bursts counts as a gap, with a smaller tolerance. That refusal is right: of 0.3.0's 498 steps, 100 had 3 frames, and none also had the mean action between the two captures.

**Fix.** A step that starts or ends in a burst of three or more frames must end in the burst that its time selects, and exactly `frame_stride` frames later. Otherwise it is skipped. At steps of 7 frames, 693 of 693 now have that length, where 198 did. At steps of 4, 3 of 3 do.

**Failed fixes.** Two ways to read steps of 3 frames were tried. A cell has the steps that were read, those with the right frames, and those that also had the right action.

| The commands are logged | 0.3.0 | End by count, within half a period | Also equal weights for the actions |
|---|---|---|---|
| In the bursts, each with its frame | 498, 100, 0 | 300, 300, 100 | 300, 300, 300 |
| In the bursts, all before the frames | 498, 100, 0 | 300, 300, 100 | 300, 300, 0 |
| On time | 498, 100, 0 | 300, 300, 0 | 300, 300, 0 |
| Each with its frame, and 2% of the frames are lost | 681, 193, 5 | 583, 545, 182 | 583, 545, 545 |

Both replace a named refusal by false transitions, so neither was kept. The log times say neither when a frame was captured nor which frame of a burst was lost. Header stamps from the camera's own clock could, but the reader does not time frames by them, and that was not tried.

For the frame rate, the mean of all intervals was tried on 140 frames in bursts of 5. It gave 36 fps instead of 1,000, and 135 steps of 5 frames instead of none. Only 27 of them had the right action, and none if the commands were logged on time, so it was not kept either.

**Still open.** Such a bag can have no step. A step that is read from a burst has the action between its log times, which can differ from that between its captures, and can span a lost frame: with 2% losses, 26 steps are read, and 12 have the right frames. From four frames in each burst on, the frame rate is estimated from the intervals within the bursts, and is far too high.

**Test.** `tests/logs/test_frame_bursts.py`; the missing steps, the actions, the frame rate and the lost frame are expected failures.

**Cost.** A step across a burst and a lost frame can be skipped although its end is on time. Frames that arrive in pairs are read as before.
