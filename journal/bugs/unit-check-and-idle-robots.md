# The unit check misjudged robots at rest

**Found by:** a model testing the fixes to the log readers.

**How it showed.** `site join` refused a site because 6 of its 10 bags were of a parked robot with a drifting joystick. It accepted a bag in mm/s whose robot paused in the middle.

**Cause.** Small values counted as another unit toward a refusal. A middle segment of zeros counted as plausible.

**Fix.** Small values count toward a refusal only if a scale [can have caused them](idle-episodes-count-as-other-unit.md) or no episode remains. Constant actions in the middle segment cause more segments to be read.

**Test.** `tests/logs/test_mixed_logs.py::test_majority_of_idle_episodes_does_not_cost_the_others`, `tests/logs/test_mixed_logs.py::test_other_unit_is_found_despite_a_pause_in_the_middle`

**Cost.** Idle episodes with drift are still left out and named, and a site with a scale and mostly such episodes needs `check_ranges = false` if the unscaled drift has the size of the pool's values.
