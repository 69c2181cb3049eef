# Short clock steps passed among irregular frames

**Found by:** a model testing the fixes to the log readers.

**How it showed.** With jitter, paired frames or bursts, 296 of 2,400 simulated steps of 1.2 to 3 periods were missed, which reorders frames. 35 of 2,400 late messages cost their episode.

**Cause.** The check counted surplus messages in a few intervals, which vary by as much as such a step.

**Fix.** A line is fitted to up to 48 sorted times on each side of a fall, without those that a stall delayed or that are beyond a pause of 5 s. If the residuals are independent, an offset between the sides decides: a late message leaves none. On the same simulations, 30 steps are missed and 7 late messages refused. Windows of 24 and 12 as a fallback took losses for steps, and raised the refusals to 28. A stamp, `pts` or ROS 1 `seq` that rises while the log time falls proves a step of any length. **Open:** a stamp from the recorder's own clock steps with it, and the bag can then equal one with a late message. A longer step after which the recording ends just before an earlier stretch equals two chunks in reverse order, and gives one false transition. Next to lost frames or a change of rate no line fits, and the intervals decide as before. With both losses and jitter, or with intervals that vary independently, a sixth to a fifth of such steps are still missed.

**Test.** `tests/logs/test_bag_faults.py::test_short_clock_step_is_found_by_stamps_of_another_clock`, `tests/logs/test_bag_faults.py::test_short_clock_step_among_irregular_frames_is_found`, `tests/logs/test_bag_faults.py::test_late_message_among_irregular_frames_is_no_clock_step_at_any_index`

**Cost.** One small least-squares fit and two decoded messages for each fall of a camera's log time.
