# A message's clock became a column of the action

**Found by:** a model trying public bug reports (public-reports 2 of 0.5.0).

**How it showed.** `control_time.sec` and `timestamp_sample` were trained on as commands.

**Cause.** Only seven exact field names were excluded, and only in bags.

**Fix.** `datasets/clock_columns.py` judges each column of an action or a state in every reader. Some names suffice (`timestamp_sample`, `nanosec`), others need advancing values (`time_boot_ms`, but not `ramp_time`), and Unix times or values that follow the log time need no name. A note names what is left out. Values alone cannot identify a counter, because a joint at constant speed also advances evenly.

**Test.** `tests/logs/test_representations.py::test_clock_of_a_message_is_no_action_or_state`, `::test_clock_in_a_row_is_no_action_or_state` and `::test_quantity_with_a_similar_name_stays`

**Cost.** A pool whose public logs had such a column keeps it, and [its sites read it](clock-column-stops-upgraded-site.md).
