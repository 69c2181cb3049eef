# Sampled logs train on slow episodes in another unit until a batch has a fast one

**Partly open. ID:** `known 23` of 0.5.0. **Found by:** a model reading the journal and the manual.

**How it showed.** An episode in degrees whose values stay below 5% of the pool's range is trained on. As one batch, the same logs are refused if any episode is fast.

**Cause.** Such an episode has the values of an ordinary one in radians. Only another episode shows the unit, and a sample can lack it.

**Fix.** Before a batch is used, the site checks the episodes that are listed near its outliers, which are the episodes that leave the pool's ranges by over a tenth of their width. A fast one makes the unit ambiguous, as if it had been drawn. An outlier alone refuses nothing. The options are in [sampled-logs-that-change.md](../sampled-logs-that-change.md).

**Second fix.** The frames show what the values do not: under actions in degrees, they move 57 times less than the pool's would. In sampled logs without a declared unit, `datasets/clip_checks.py` leaves out and names a clip whose actions vary by a quarter of the public deviation, and whose image features vary under 1/30 as much, relative to the public logs. It needs no other episode and no further read.

On 112 such clips of the six real episodes, against six pools without them, the median ratio was 0.91. The slow versions have 1/57 of the pixel changes, and pixel noise with a deviation of 0.3, 1 and 2.

| Limit | Correct clips left out | Slow clips found |
|---|---|---|
| 1/8, our first guess: halfway to 1/57 | 6 | 112, 112, 112 |
| **1/30**, chosen on the same clips | 0; the lowest ratio is 1/25 | 100, 99, 79 |

**Still open.** A slow episode is trained on if its frames change for another cause, such as a moving background, and no fast episode is found near an outlier. Two logs that differ in one unread episode get the same verdict, so only reading all episodes first, or a declared unit, closes that.

**Test.** In `tests/logs/test_sampled_changes.py`: `test_slow_episode_in_degrees_is_not_trained_on_before_a_batch_has_a_fast_one` and `test_episodes_adjacent_to_an_outlier_decide_its_unit`; `test_slow_motion_in_degrees_is_left_out_although_no_episode_is_fast`. `test_slow_episode_in_degrees_within_the_ranges_of_the_pool_is_not_trained_on` is expected to fail.

**Cost.** Clips in which only an actuator out of view moves are left out until `action_scale` is set. A batch with outliers indexes up to 384 more episodes, or 48 more large bags. One without any, or with a declared unit, indexes none. With 6,000 HDF5 files that were all outliers, the first batch took 14.1, 20.5 and 21.9 s of CPU time, against 14.3, 17.4 and 16.2 s without the check, alternately on a shared machine.
