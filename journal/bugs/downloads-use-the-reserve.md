# Downloads of old revisions used the reserve

**ID:** core-e 2. **Found by:** a model testing the core.

**How it showed.** Two nodes had each missed 20 rounds. One site downloaded the old revisions from them, their free space fell from 13 MB to 2 MB with a reserve of 7 MB, and the open round never ended.

**Cause.** A read kept a local copy of each revision or record that it fetched, with the write class of the revision or the report that ends a round. [An earlier fix](archive-reads-fill-disks.md) covered only evicted blobs.

**Fix.** A copy that a read keeps never uses the reserve. That alone would still let downloads take the room of the open round's payloads, and nothing deletes the copies without an archive. So a download leaves a copy only of a blob in use: the head, the round's base and best weights, and round 0. Others are served from memory.

**Test.** `tests/node/test_download_copies.py` and `tests/storage/blobs/test_uploads.py::test_copies_that_reads_keep_leave_the_reserve`.

**Cost.** Each download of an old revision that the node lacks reads it from a peer again, and must keep 1 MB/s or resume with `Range`. So does one of the head from a node that lacks it and is into its reserve.
