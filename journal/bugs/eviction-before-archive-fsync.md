# A blob was evicted before its object in an archive directory was durable

- **ID:** core-g 1. **Found by** a model testing the core.
- **How it showed:** a power failure during an upload's last fsync, on a local file system with 2 s for each fsync, lost an acknowledged blob.
- **Cause:** the upload's rename is visible before it is durable. Another node read the object back in between, and deleted its piece.
- **Fix:** a node fsyncs the object's directory before it evicts a piece of a blob that it did not upload.
- **Test:** `tests/storage/blobs/test_interrupted_archiving.py`.
- **Cost:** one fsync of a directory for each such piece.
- **Rerun:** with the fix, the case's script never sees the eviction that it waits for. Another model's copy blocks only the last upload's directory fsync, cuts the power after the eviction or after 15 s, and keeps the final check.
  It lost the blob in 2 of 2 runs on 5303cbd, and in 0 of 3 with the fix, although only one piece remained on the nodes. Without the loss of unsynced writes, 5303cbd passed. A [second reader](eased-tests.md) found the copy as strict.
