# Damage to a recording without checksums is trained on

**Found by:** a model reading the manual (known 22 of 0.5.0).

**How it showed.** Overwritten video bytes decode to other pixels, and unwritten HDF5 action rows between written ones are read as zeros.

**Cause.** Neither format has a checksum by default, and a robot that stops also logs zeros.

**Fix.** **Partly open.** An HDF5 episode now ends before inner rows of the fill value if three columns otherwise stay over four times their largest step away from that value, as joint positions do. A jump alone [also matched velocities](enable-switch-ends-episode.md). `zero_rows_are_recorded` reads them. Treating all inner rows of zeros so would need that assumption from every site that commands velocities.

The index cache now keeps a hash of each LeRobot or bag clip's frames. If a later read gives other frames, although the actions and the files' sizes are equal, the clip is left out and named until `changed_frames_are_edits` is set. An HDF5 file also keeps its size under an edit, so it is not compared.

Still unseen: unwritten rows that resemble a stop, whose file equals a recorded stop byte for byte, and video bytes that were overwritten before the first read, or before the cache was deleted. A stream without a checksum that decodes without an error is a valid recording of other pixels.

**Test.** In `tests/logs/test_undetectable_faults.py`: `test_episode_ends_before_unwritten_hdf5_rows_between_joint_positions`, `test_stop_between_velocity_commands_is_read` and `test_video_bytes_that_are_overwritten_after_the_first_read_are_found`. Expected failures: `test_overwritten_bytes_of_a_video_without_hashes_are_found` and `test_unwritten_hdf5_action_rows_between_written_ones_are_found`.

**Cost.** Indexing an HDF5 episode reads all of its actions and states. The frames after the first such gap are left out too. Each decoded clip adds one small entry to the index cache.
