# A pinned export followed neither its deletion nor a new anchor

`fourth clients 4`. **Found by:** a model testing the clients.

**How it showed.** With a number as `export_revision`, a deleted export was not written again until a restart. After the documented deletion of `frame-anchor.json`, the export stayed in the old frame, and the next restart changed the robot's latents by 0.024, at an RMS of 0.14.

**Cause.** The daemon skips a write whose inputs equal the last one's. That comparison omitted the anchor and the file itself. With `"newest"`, the next revision hid it.

**Fix.** It includes both.

**Test.** `tests/site/test_export_selection.py::test_pinned_export_follows_a_deleted_file_or_anchor`

**Cost.** With `fixed_frame`, the anchor is read once more after each round and each scoring.
