# An unused image topic made `site join` refuse a bag

**IDs:** connectors-d 9. **Found by:** a model testing the clients and connectors.

**How it showed.** A bag with the pool's camera and `/detections/image` at 0.5 fps had "no readable episode".

**Cause.** Before it knows the pool's camera, the site indexes the first one in alphabetical order. No two of that topic's frames were within `maximum_gap_ms`.

**Fix.** If the first camera has no episode, in any format, the next one that has any is the default, with a note. The pool's camera or `camera` still decides what is trained on.

**Test.** `tests/logs/test_recording_selection.py::test_unused_image_topic_without_episodes_is_not_the_default_camera`

**Cost.** A recording without episodes is indexed once for each camera.
