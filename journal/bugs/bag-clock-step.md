# A backward clock step interleaved a bag

**IDs:** logs 1. **Found by:** a model that tried public bug reports.

**How it showed.** After a step of 5 s, 100 of 295 transitions joined unrelated frames.

**Cause.** Messages were sorted by log time, and the order in the file was discarded.

**Fix.** `ros/clock.py` examines each fall of the log time in file order. A late message fills its own gap, whereas a step raises the rate of the sorted messages. Episodes that touch the repeated times are left out. A step of up to one frame period reverses no frames and is not found.

**Test.** `tests/logs/test_bag_faults.py::test_episode_with_a_backward_clock_step_is_left_out_and_named`

**Cost.** The whole episode is lost, also its frames far from the step.
