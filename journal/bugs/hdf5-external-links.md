# Linked HDF5 episodes were all the first one

**IDs:** logs 2. **Found by:** a model that tried public bug reports.

**How it showed.** Four linked episodes gave the frames of the first.

**Cause.** The index stored `Group.name`, which is the name in the link's target.

**Fix.** It stores the name in the opened file. Linked files, also of virtual datasets, are part of the cache versions, and a dangling link costs only its episode.

**Test.** `tests/logs/test_hdf5_links.py::test_linked_episodes_are_read_from_their_own_files`

**Cost.** A few look-ups for each episode while indexing.
