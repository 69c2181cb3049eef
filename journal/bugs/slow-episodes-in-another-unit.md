# Sampled logs train on slow episodes in another unit until a batch has a fast one

**ID:** `known 23` of 0.5.0. **Found by:** a model reading the journal and the manual.

**How it showed.** An episode in degrees whose values stay below 5% of the pool's range is trained on. As one batch, the same logs are refused if any episode is fast.

**Cause.** Such an episode has the values of an ordinary one in radians. Only another episode shows the unit, and a sample can lack it.

**Open.** The options are in [sampled-logs-that-change.md](../sampled-logs-that-change.md). Declaring `action_scale` states the unit.

**Test.** `tests/logs/test_sampled_changes.py::test_slow_episode_in_degrees_is_not_trained_on_before_a_batch_has_a_fast_one`, expected to fail.
