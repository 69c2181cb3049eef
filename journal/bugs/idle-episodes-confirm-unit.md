# Idle episodes made logs in degrees pass for radians

**Found by:** a model reviewing the fix for idle episodes.

**How it showed.** Logs in degrees with one active, one slow and eight idle episodes were accepted without a scale. The active episode was left out as an outlier, and the slow one was kept in the wrong unit.

**Cause.** Since [idle episodes stopped causing a refusal](idle-episodes-count-as-other-unit.md), they counted among the nine episodes that each outlier needs.

**Fix.** Idle episodes count only up to the number of episodes that have the pool's unit.

**Tests.** A case of `test_larger_unit_is_refused_unless_most_episodes_clearly_have_the_unit_of_the_pool` in `tests/logs/test_rescanned_logs.py`.

**Cost.** Mostly idle logs with a real outlier can be refused.
