# HDF5 files without a rate got an invented one

**Found by:** a model testing the fixes of the log readers.

**How it showed.** Without a message, a progress value `t` from 0 to 1 gave 29 fps, every second row number 500 fps, and ticks of 100 ns 3 fps instead of 30. Release 0.5.0 asked for `fps`.

**Cause.** Any ascending values got the unit that is nearest to 20 fps.

**Fix.** Without a nominal rate or a suffix, `choose_unit` accepts Unix times, and under a longer name than `t` also seconds or a rate from 6.5 to 250 fps. Other files have no rate, as before.

**Test.** `tests/logs/test_stored_times.py::test_values_of_an_uncertain_unit_give_no_frame_rate`

**Cost.** Such files need `fps`. Ticks of 100 ns at over 65 fps, and every fifth to 150th row number under a name such as `time`, still pass for another unit.
