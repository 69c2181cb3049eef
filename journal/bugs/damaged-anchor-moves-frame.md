# A damaged anchor moved the fixed frame

**IDs:** clients-c 6. **Found by:** a model testing the clients.

**How it showed.** After 4 kB of `frame-anchor.safetensors` were overwritten, `model export` exited with 0, and its latents differed by 36%.

**Cause.** The file had no checksum.

**Fix.** Its safetensors metadata holds one; the tensors are unchanged, so the version is too. A mismatch stops the exports and the deltas, and names the file and the remedy. An earlier release's anchor gets the checksum at its first use: with directories of the real 0.2.0 and 0.3.0, the latents stayed equal.

**Test.** `tests/site/test_exports.py::test_damaged_file_that_defines_the_exports_is_named_until_it_is_deleted`.

**Cost.** Damage from before the upgrade cannot be detected.
