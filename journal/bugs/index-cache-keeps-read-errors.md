# The index cache stored read errors

**IDs:** clients-f 3. **Found by:** a model testing the clients and connectors.

**How it showed.** A site's user got the group of its LeRobot videos, but the repeated `site join` still failed with "Permission denied" until `.coframe-cache` was deleted.

**Cause.** The readers turn an episode's error into a part of the recording's index, which was cached until a file changed. EIO and ESTALE had the same effect, in every format.

**Fix.** `attribute_errors` marks the read as uncacheable after a failed system call other than ENOENT, also where a reader then passes over the error. So does an HDF5 episode with a problem in a linked file.
A video directory without search permission ended the whole scan; it now costs only its data set.

**Tests.** `tests/logs/test_rescanned_logs.py::test_read_error_is_not_cached` and `test_video_directory_without_search_permission_costs_only_its_data_set`

**Cost.** A recording with a permanent error of that kind is indexed again at each scan. Damaged content is still cached.
