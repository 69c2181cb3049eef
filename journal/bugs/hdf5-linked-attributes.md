# Linked HDF5 episodes lost their attributes

**Found by:** a model testing the fixes to the log readers.

**How it showed.** Linked episodes in OpenGL's row order were read upside down. Rows of a virtual dataset without a source were read as black frames.

**Cause.** Only the merged file's attributes were read, and only the existence of each virtual source was checked.

**Fix.** Attributes that the merged file lacks come from the first episode's file. An episode whose file differs from that, or that has rows without a source, is left out.

**Test.** `tests/logs/test_hdf5_links.py::test_linked_episodes_have_the_attributes_of_their_own_files`, `tests/logs/test_hdf5_links.py::test_virtual_dataset_needs_a_source_for_each_row`

**Cost.** A merged file with two conventions gives only the first one's episodes.
