# Episodes in another unit passed the range check

**IDs:** first-pass clients 3. **Found by:** a model testing the clients and connectors.

**How it showed.** The advised scale made 30 of 33 episodes 57 times too small, and the check passed.

**Cause.** One quantile covered all recordings.

**Fix.** `episode_units.py` checks each episode. A minority in another unit is left out and named, and a majority is refused.

**Test.** `tests/logs/test_mixed_logs.py::test_scale_that_fits_only_a_few_episodes_is_refused`

**Cost.** 64 rows of each new episode are read once, and a restart has one more cache look-up for each. An episode in which nearly all columns stay below a twelfth of the pool's is left out.
