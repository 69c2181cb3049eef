# An action rotation outlived the options that it was fitted with

**IDs:** clients-c 2. **Found by:** a model testing the clients.

**How it showed.** A site had fitted a rotation that undid a wrong `action_scale`. Once the scale was removed, `model export` still folded the rotation in, and its 1-step ratio rose from 0.61 to 2.11.

**Cause.** The stored rotation depended only on the pool's action projection. It had no checksum either.

**Fix.** Version 2 of the file has a checksum of the matrix and of the camera and action options. A file that does not match counts as absent, so the next round fits a new one before it trains. The same case gives 0.59 and 0.49.

**Test.** `tests/site/test_exports.py::test_rotation_applies_only_while_it_is_intact_and_its_options_are_unchanged`.

**Cost.** After such a change, exports have no rotation until the next round. A file of 0.3.0 records no options, and is trusted until the daemon next scores a revision.
