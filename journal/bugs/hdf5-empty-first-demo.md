# An empty first demo made a robomimic file unreadable

**IDs:** connectors-d 5. **Found by:** a model testing the clients and connectors.

**How it showed.** A file with an empty `demo_0` and nine intact demos failed with "has no camera named 'top'".

**Cause.** The cameras and columns came from the first demo, whose empty arrays have neither.

**Fix.** They come from the first demo that is not empty.

**Test.** `tests/logs/test_recording_selection.py::test_empty_first_demo_does_not_hide_the_others`

**Cost.** None measured.
