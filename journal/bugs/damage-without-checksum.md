# Damage to a recording without checksums is trained on

**Found by:** a model reading the manual (known 22 of 0.5.0).

**How it showed.** Overwritten video bytes decode to other pixels, and unwritten HDF5 action rows between written ones are read as zeros.

**Cause.** Neither format has a checksum by default, and a robot that stops also logs zeros.

**Fix.** **Open.** Untried: store a hash of each clip at its first read, which finds later damage. Treating inner rows of zeros as ambiguous would need an assumption from every site that commands velocities.

**Test.** Expected failures: `tests/logs/test_undetectable_faults.py::test_overwritten_bytes_of_a_video_without_hashes_are_found` and `::test_unwritten_hdf5_action_rows_between_written_ones_are_found`

**Cost.** None yet.
