# Message definitions that ROS accepts were refused

**Found by:** a model trying public bug reports (public-reports 6 of 0.5.0).

**How it showed.** CRLF line endings or `string NONE=` gave `Could not parse`, and no episode.

**Cause.** The stored text went to rosbags' grammar unchanged.

**Fix.** Line endings are normalized, and comments, constants and default values, none of which changes the encoding, are removed first.

**Test.** `tests/logs/test_representations.py::test_definition_as_editors_save_it_is_read`

**Cost.** None.
