# The first episode of a data set decided its times and clocks

**Found by:** a model testing the fixes of the log readers.

**How it showed.** One repeated time in episode 0 made a LeRobot data set of 7.4 fps pass for 20 fps without a message. In a later episode, that or a placeholder made frames unreadable, which 0.5.0 had read. A first episode of three rows let the column `time` into the action.

**Cause.** The time column and the clock columns were chosen from the first episode alone, and the times had to ascend strictly.

**Fix.** Any of the three timed episodes can show the time column. A repeated time costs only its steps, and an episode with a constant or only NaN uses `timestamp`. The error for other invalid times names `frames_at_nominal_rate`. Clocks are judged on an episode of at least five rows.

**Test.** `tests/logs/test_stored_times.py::test_first_lerobot_episode_hides_no_measured_times` and the two that follow it; `tests/logs/test_representations.py::test_short_first_episode_hides_no_clock`

**Cost.** Indexing reads up to three episodes for each feature that is named as a time.
