# A state vector hid a frozen camera

**IDs:** configurations 3. **Found by:** a model testing configurations.

**How it showed.** A site with one camera frame and moving joints submitted, and the delta gave that frame's features.

**Cause.** The variety check compared whole feature rows.

**Fix.** It counts the image's features and the state's apart, and needs 16 frames and 2 states.

**Test.** `tests/model/test_variety.py::test_image_and_state_each_need_variety`

**Cost.** A site whose state never changes now declines.
