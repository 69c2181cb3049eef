# The clock check misjudged cameras with an irregular rate

**Found by:** a model testing the fixes to the log readers.

**How it showed.** A step of 2 s passed while the camera ran at a third of its usual rate. Two swapped messages cost a whole episode after a stall, with heavy jitter, or at a higher rate.

**Cause.** One period judged the whole topic, and each interval above 1.5 periods counted as a pause, so the short intervals next to it looked like surplus messages.

**Fix.** A camera's period is estimated around each fall, and the limit for a pause follows the jitter. A fall within a burst is no step. With the local period alone, 26 of 300 long steps among bursts passed, so those are also judged by the topic's period. In 2,400 simulated topics of eight timing patterns, false refusals fell from 392 to 35, and missed steps of 3 to 100 periods from 18 to 7.

**Test.** `tests/logs/test_bag_faults.py::test_clock_step_at_a_lower_frame_rate_is_found`, `tests/logs/test_bag_faults.py::test_late_message_at_an_irregular_rate_is_not_a_clock_step`

**Cost.** Missed steps of 1.2 to 3 periods rose from 200 to 296 of 2,400. All are in irregular topics, where such a step looks like a late message. It reorders a few frames. [A line through the times](short-clock-step-among-irregular-frames.md) finds most of them.
