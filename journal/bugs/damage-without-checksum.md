# Damage to a recording without checksums is trained on

**Found by:** a model reading the manual (known 22 of 0.5.0).

**How it showed.** Overwritten video bytes decode to other pixels, and unwritten HDF5 action rows between written ones are read as zeros.

**Cause.** Neither format has a checksum by default, and a robot that stops also logs zeros.

**Fix.** **Partly open.** An HDF5 episode now ends before inner rows of the fill value if three columns otherwise stay over four times their largest step away from that value, as joint positions do. A jump alone [also matched velocities](enable-switch-ends-episode.md). `zero_rows_are_recorded` reads them. Treating all inner rows of zeros so would need that assumption from every site that commands velocities.

Still unseen: unwritten rows that resemble a stop, and overwritten video bytes. Untried: store a hash of each clip at its first read, which finds only later damage.

**Test.** In `tests/logs/test_undetectable_faults.py`: `test_episode_ends_before_unwritten_hdf5_rows_between_joint_positions` and `test_stop_between_velocity_commands_is_read`. Expected failures: `test_overwritten_bytes_of_a_video_without_hashes_are_found` and `test_unwritten_hdf5_action_rows_between_written_ones_are_found`.

**Cost.** Indexing an HDF5 episode reads all of its actions and states. The frames after the first such gap are left out too.
