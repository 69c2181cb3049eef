# A bag's first, higher frame rate is omitted as a recorder's queue

**Found by:** a model testing [the fix to recorder stalls](recorder-stalls-raise-frame-rate.md), which caused it.

**How it showed.** A camera lowers its rate during an episode, as with automatic exposure. No frame is lost, and the recorder does not stall. The pool's step is 0.1 s.

| Frames | Before that fix (1c11965) | After it |
|---|---|---|
| 300 at 30 fps, then 300 at 15 fps | 19.99 fps, stride 2, 294 steps of 100 ms. `site join` exits 0, also in release 0.3.0. | 15 fps. `site join` exits 1. |
| 420 at 30 fps, then 180 at 10 fps | 18.74 fps, stride 2, no step below 100 ms | 10 fps, stride 1, 7 of 593 steps last 67 ms |

With the lower rate first, both bags are read as before. The earlier rates were means that the camera never had, but the steps were cut by time.

**Cause.** `estimate_capture_period` omitted a run of intervals below 0.75 mean periods that starts the episode or follows a gap, whatever its length: here 10 and 14 s.
The period is then that of the slow frames alone. `find_step_ends` allows half of it as an error, so near the end of a clip it accepts the clip's last frame as a step's end.

**Fix.** A run is omitted only if it lasts at most 1 s, or gains no more time than the gap before it lost. A model testing the first condition alone found the need for the second: a queue that drained for 1.2 s raised the rate.

**Tests.** In `tests/logs/test_frame_bursts.py`, `test_bag_whose_camera_halves_its_rate_fits_the_step_of_its_first_rate` and `test_steps_before_a_lower_frame_rate_are_not_shortened`; for the second condition, `test_queue_that_drains_for_over_a_second_does_not_change_the_frame_rate`.

**Cost.** A queue that takes longer to drain at an episode's start raises the rate, as in 0.3.0.
