# An episode's mean period hid a lost frame

**IDs:** seed 880204 of the property test. **Found by:** that test, and a model that reviewed the log readers.

**How it showed.** A topic changed its period from 40 to 60 ms, and lost frame 39. The site trained on frames 38 and 40, which are 78 ms apart, as one step of 53 ms. The pixels and the mean action were right, but the manual promises that a step which would end at a lost frame is skipped. So the reader was wrong, and the test is unchanged.

**Cause.** A step could end half of the episode's mean period from its target. Where the rate is higher than the mean, that reaches across a lost frame.

**Fix.** In a gap, which is an interval above 1.5 times the longest of its four neighbors, the tolerance is half of that neighbor, if that is less.

**Test.** `tests/logs/test_fault_properties.py::test_lower_rate_elsewhere_in_the_episode_does_not_hide_a_lost_frame`, and the seed.

**Cost.** Of 100,000 simulated steps, none more is skipped with a jitter of 0.2 periods, and up to 0.3% more with 0.3 or 0.45. Times cannot show a loss within two frames of a change to a lower rate. `tests/logs/test_undetectable_faults.py::test_lost_frame_at_a_change_to_a_lower_rate_is_found` shows that, and is expected to fail.

**Seed 990021 was the test's error.** No frame was lost there. After a change from 60 to 40 ms, the second successor was nearer to the step of 59 ms than the first, and the reader took it, because steps are cut by time. For a topic that changes its rate, the test now computes which of the two is nearer, and requires exactly that frame and the mean action. It still fails for seed 880204 without the fix. A second reader found it as strict: the successor and the action are still exact.
