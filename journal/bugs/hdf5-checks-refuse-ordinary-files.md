# Two HDF5 fixes refused ordinary files

**Found by:** a model that reviewed the fixes for [unwritten frames](hdf5-unwritten-frames.md) and [the root frame rate](hdf5-root-frame-rate.md).

**How it showed.** `data inspect` found no readable episode in an ALOHA file whose `base_action` was created but never written, or in a robomimic file whose root group had `env_args` without JSON, or several values in `fps`.

**Cause.** The default action included the unwritten dataset, which the new check refuses. The root group's attributes were parsed as strictly as those of `/data`.

**Fix.** An ALOHA file's `base_action` without storage is not part of the default action, with a note. An invalid frame rate in the root group of a robomimic file is ignored.

**Test.** `tests/logs/test_recording_selection.py::test_base_action_without_storage_is_not_a_default_action` and `test_invalid_frame_rate_of_the_root_group_is_ignored`

**Cost.** Such an ALOHA file has two action columns fewer than before, when they were zeros. A pool that has those columns refuses it.
