# Leaving out a clock moved training episodes to the held-out side

**Found by:** a model testing the fixes of the log readers.

**How it showed.** In sampled logs whose action has a clock that the pool does not use, 9 of 13 held-out episodes had been training episodes before the upgrade. It was shown in one process, with the reader of 0.5.0 imitated.

**Cause.** A hash of all action columns decides a sampled episode's side, and training sides are not stored.

**Fix.** If the manifest's layout has an action column that is now left out as a clock, the site reads its logs with `clocks_are_inputs`. The pool's columns still select what is trained on.

**Test.** `tests/logs/test_upgraded_clock_columns.py`

**Cost.** Such a site indexes each recording twice, unless it sets the assumption.
