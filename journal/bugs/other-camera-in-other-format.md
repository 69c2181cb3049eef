# A recording's only camera was read as another format's camera

**IDs:** connectors-d 1. **Found by:** a model testing the clients and connectors.

**How it showed.** Beside a LeRobot data set of `observation.images.top`, an ALOHA file with only `wrist` was trained on as `top`. `data inspect`, `site join` and `site run` said nothing.

**Cause.** Across formats, camera names were compared only for recordings with several cameras.

**Fix.** The names must be equivalent, or the recording is unreadable and named. A key without a distinguishing word, such as `/camera/image_raw`, can be any camera: it is read beside one named camera, with a note.

**Test.** `tests/logs/test_recording_selection.py::test_other_camera_in_another_format_is_unreadable`

**Cost.** One camera with unrelated names in two formats, such as `top` and `cam_high`, is read in only one of them until `camera_rename` joins the names, which the message proposes (`test_camera_rename_joins_unrelated_camera_names`). `rename` was not extended to cameras, because a joint and a camera can have one name, such as `wrist`.
