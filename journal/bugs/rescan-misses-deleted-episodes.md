# A rescan missed deleted episodes of a sampled data set

**ID:** `site 8` of 0.5.0. **Found by:** a model testing the site daemon and its logs.

**How it showed.** Deleted episode files stayed in the buffer through any number of rescans.

**Cause.** A rescan kept its source if the listing was unchanged, and the listing has only a data set's `meta/info.json`.

**Fix.** A rescan also checks the files and the metadata of the buffered clips, with the function that a start uses.

**Test.** `tests/logs/test_sampled_changes.py::test_rescan_removes_the_deleted_episodes_of_a_sampled_data_set`

**Cost.** One status request for each buffered file at a rescan that finds the listing unchanged.
