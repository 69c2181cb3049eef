# Two first exports could have different fixed frames

**Found by:** a model testing the clients, by reading. The test reproduced it.

**How it showed.** Of two concurrent first calls of `align_to_site_frame`, one returned a rotation for an anchor that the other then replaced.

**Cause.** No lock covered the check for the anchor and its creation. Training, both of the daemon's exports and the commands can each create it.

**Fix.** The creation holds `.coframe-frame-anchor.lock`, and checks again.

**Test.** `tests/site/test_exports.py::test_concurrent_first_exports_use_one_anchor`

**Cost.** One empty file.
