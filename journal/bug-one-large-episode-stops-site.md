# One episode in a larger unit stopped the site

**IDs:** clients-f 7. **Found by:** a model testing the clients and connectors.

**How it showed.** 20 episodes matched and a 21st was in millimeters. Every round failed, and the first advice was a scale that fits 1 of 21.

**Cause.** The range check sampled all episodes before [those in another unit](bug-mixed-units.md) were left out, and its refusal stood.

**Fix.** The check is repeated on the remaining episodes if they are more than those that are too large. They must pass it at 4 times their values too, because the slower episodes of logs in degrees can pass for radians.

**Tests.** `tests/logs/test_rescanned_logs.py::test_one_episode_in_a_larger_unit_is_left_out_and_named`, and the next test for the refusals that remain.
`test_scale_that_fits_only_a_few_episodes_is_refused` expected a refusal for 1 of 3 episodes, against the manual. It now expects exactly that episode to be left out and named, and still expects the scale to be refused.

**Cost.** Up to 4,096 further frames of values are read after a failed range check.

**Second reading.** A model that did not write the change found the changed test as strict as before. Its refusal of the scale is unchanged, and its first half names the exact episodes.
It failed for each of six mutations of `matching.py`, among them keeping the episode, not naming it, and accepting the scale.
The old first half also refused logs in degrees whose other episodes are idle. No test covers that, and `site join` now accepts such logs if most episodes are idle.
