# Unwritten HDF5 frames were trained on as black frames

**IDs:** connectors-d 2. **Found by:** a model testing the clients and connectors.

**How it showed.** After an interrupted save, 260 of 600 frames were stored. `data inspect --check all` exited with 0, and the site indexed 594 transitions.

**Cause.** HDF5 returns the fill value for unallocated storage, and the reader never checked allocation.

**Fix.** An episode is unreadable if a dataset that it uses, or the source of a virtual one, has unallocated storage. That check alone failed on a partly written chunk or contiguous dataset, which is allocated in whole. So an episode is also unreadable if a camera's last frame has only the fill value and an earlier one does not. A frame with only the fill value between written frames makes its clips unreadable. That is checked when the frame is read, because indexing would otherwise read every frame; the episode's other frames keep their actions.

**Open.** Unwritten action rows in allocated storage, and unwritten first frames, are read. Such a file is equal byte for byte to a complete one with zero commands or with a camera that starts black, and both are ordinary. `tests/logs/test_undetectable_faults.py::test_unwritten_rows_in_allocated_hdf5_storage_are_found` compares the two files, and is expected to fail. Storage that HDF5 reuses after a deletion holds old values instead of the fill value, and shows nothing either.

**Test.** `tests/logs/test_recording_selection.py::test_episode_with_unwritten_frames_is_unreadable` and `test_unwritten_frames_between_written_frames_are_unreadable`

**Cost.** Indexing counts each dataset's chunks and reads a row of each camera's last frame. A dataset that relies on its fill value is unreadable too, and so is an episode that really ends with an all-zero frame, or a clip that has one after a visible frame.
