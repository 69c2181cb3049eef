# `encode_frames` did not broadcast, and raised `AttributeError`

**IDs:** clients-e, seen once. **Found by:** a model testing the clients.

**How it showed.** One state for a batch of frames, and cameras with different leading axes, were refused. A camera that was `None` or a nested list raised `AttributeError`.

**Cause.** The API passed its arguments to the stem's functions, which expect arrays of equal shapes.

**Fix.** It converts each camera to an array, and broadcasts the cameras and the states. Anything else raises `ShapeError`. The first version also refused a dictionary's `values()` as the cameras, which 0.3.0 accepts; a second tester found that.

**Test.** `tests/model/test_export.py::test_two_cameras_and_a_state_vector_match_the_integer_model`

**Cost.** None.
