# Unwritten HDF5 frames were trained on as black frames

**IDs:** connectors-d 2. **Found by:** a model testing the clients and connectors.

**How it showed.** After an interrupted save, 260 of 600 frames were stored. `data inspect --check all` exited with 0, and the site indexed 594 transitions.

**Cause.** HDF5 returns the fill value for unallocated storage, and the reader never checked allocation.

**Fix.** An episode is unreadable if a dataset that it uses, or the source of a virtual one, has unallocated storage. That check alone failed on a partly written chunk or contiguous dataset, which is allocated in whole. So an episode is also unreadable if a camera's last frame has only the fill value and an earlier one does not. Unwritten action rows in allocated storage, or such frames before a written last frame, equal stored zeros and are read.

**Test.** `tests/logs/test_recording_selection.py::test_episode_with_unwritten_frames_is_unreadable`

**Cost.** Indexing counts each dataset's chunks and reads a row of each camera's last frame. A dataset that relies on its fill value is unreadable too, and so is an episode that really ends with an all-zero frame.
