# The frame rate in a robomimic file's root group was ignored

**IDs:** a lead of connectors-d. **Found by:** a model testing the clients and connectors.

**How it showed.** `site join` said that a file with the root attribute `fps` has no frame rate. With the `fps` option, that value applied instead of the file's.

**Cause.** Only the attributes of `/data` were read.

**Fix.** The root group's frame rate applies if `/data` has none.

**Test.** `tests/logs/test_recording_selection.py::test_frame_rate_of_the_root_group_applies_to_demos`

**Cost.** None measured.
