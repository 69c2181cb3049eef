# A path that could not be resolved counted as an absent blob

**Found by:** a model testing the status, which had replaced a round's directory of submissions with a symbolic link to itself.

**How it showed.** A single node logged `reference_lost`, and published without that fill.

**Cause.** `list_codes` used `Path.exists`, which returns false for `ELOOP` and `ENOTDIR`, and by that model's reading for every error from Python 3.14 on.

**Fix.** Only `ENOENT` means absent. Any other error makes the blob unknown, so the round waits. The store's other uses of `exists` decide only whether to fetch, write or check again.

**Test.** `tests/storage/blobs/test_presence.py::test_blob_is_unknown_while_its_directory_cannot_be_resolved`, on one and three nodes.

**Cost.** None.
