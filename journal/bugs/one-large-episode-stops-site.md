# One episode in a larger unit stopped the site

**IDs:** clients-f 7. **Found by:** a model testing the clients and connectors.

**How it showed.** 20 episodes matched and a 21st was in millimeters. Every round failed, and the first advice was a scale that fits 1 of 21.

**Cause.** The range check sampled all episodes before [those in another unit](mixed-units.md) were left out, and its refusal stood.

**Fix.** The check is repeated on the remaining episodes if at most a tenth are too large. They must have a nonzero action, and pass the check at 4 times their values too, because the slower episodes of logs in degrees can pass for radians.

**Failed fix.** At first a majority of remaining episodes was enough. A model testing that joined with logs in degrees in which 5 of 9 episodes were idle, and the site left out the 4 that moved.

**Still open.** If nine tenths of the episodes move by only about a degree, they have the values of radians. The site trains on them, and names the others as left out. No rule on the values can tell those logs from the ones of this bug.

**Tests.** `tests/logs/test_rescanned_logs.py::test_one_episode_in_a_larger_unit_is_left_out_and_named`, and the next test for the refusals that remain.
One of its cases is the expected failure. `test_scale_that_fits_only_a_few_episodes_is_refused`, which the failed fix had changed, is back as it was.

**Cost.** Up to 4,096 further frames of values are read after a failed range check.
