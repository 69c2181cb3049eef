# The camera that `site join` stored excluded the other formats

**IDs:** connectors-d 8. **Found by:** a model testing the clients and connectors.

**How it showed.** With LeRobot and ALOHA recordings of `top` and `wrist`, `join` stored `observation.images.top`, and 198 of 990 transitions remained.

**Cause.** `camera` matched only a key that ends with it, and ALOHA's key is `top`.

**Fix.** A key that matches nothing in a recording selects the only camera that has the same name in another format's notation. This also covers a stored `top` with a bag's `/top/image_raw`, and robomimic's `top_image`. The pool's camera is also found if several formats each have a key for it.

**Test.** `tests/logs/test_recording_selection.py::test_camera_key_selects_the_same_camera_in_another_format`

**Cost.** None measured.
