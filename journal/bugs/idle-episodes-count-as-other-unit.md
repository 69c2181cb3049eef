# Idle episodes counted toward a refusal for another unit

**Found by:** a model testing [the limit on outlier episodes](one-large-episode-stops-site.md), which caused the first two cases.

**How it showed.** `site join` refused these logs, in which an idle episode has commands that drift:

| Moving, idle and too large episodes | `action_scale` |
|---|---|
| 20, 3 and 1 | Degrees to radians |
| 8, 3 and 1 | None |
| 5, 7 and 0 | -1 |
| 5, 7 and 0 | Degrees to radians |

**Cause.** Idle episodes did not count toward the nine tenths that permit an outlier. With any scale they counted as outliers themselves, even if the scale could not have made them small.

**Fix.** The tenth counts only the episodes that are too large, among all episodes. A small episode counts toward a refusal only if it would be plausible without the columns' median factor. All four sites now join.

**Test.** `tests/logs/test_rescanned_logs.py::test_idle_episodes_do_not_cause_a_refusal`

**Cost.** None measured.
