# HDF5 episodes with a slower sensor's stamps were left out

**Found by:** a model reviewing the fix for [stored frame times](stored-frame-times-ignored.md).

**How it showed.** A file whose only times were `timestamps/arm`, each repeated for two rows, needed `frames_at_nominal_rate`.

**Cause.** Every dataset of stamps had to ascend strictly.

**Fix.** Another sensor's stamps may repeat if they keep the nominal pace within 10%, without a pause. Unix times in float32 still need the assumption: their steps of 128 s can neither confirm nor contradict a rate.

**Test.** `tests/logs/test_stored_times.py::test_repeated_stamps_of_a_slower_sensor_confirm_the_nominal_rate`, and two cases of `test_unusable_hdf5_times_need_the_nominal_rate`.

**Cost.** None.
