# A site made an HDF5 recorder fail

**IDs:** first-pass clients 7. **Found by:** a model testing the clients and connectors.

**How it showed.** 96 of 150 appends failed while a site read the file.

**Cause.** Each read took a shared lock.

**Fix.** Files are opened without a lock, and [a changed file's episode is checked](index-outlives-files.md) after each read.

**Test.** `tests/logs/test_hdf5_links.py::test_recorder_can_append_while_frames_are_read`

**Cost.** A read during an append can fail, and its clip is then skipped.
