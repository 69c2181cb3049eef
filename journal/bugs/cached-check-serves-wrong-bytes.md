# Downloads of weights were not checked

**IDs:** storage 16. **Found by:** a model testing the stored data.

**How it showed.** After silent damage to a file that the node had served before, 5 of 5 downloads had status 200 and wrong bytes.

**Cause.** A check was trusted until the file's `ctime` changed.

**Fix.** The check of a full copy records an XXH3 for each 256 KiB, and a download compares each block before it sends it. After a mismatch the node quarantines the file, fetches a peer's copy and continues. A holder also reads a piece again before it acknowledges that it has it already.

**Tried or rejected.** An expiry of the cached check would still serve wrong bytes until then.

**Test.** `tests/storage/blobs/test_damage.py::test_download_of_a_copy_that_was_checked_earlier_has_no_wrong_byte`.

**Cost.** One XXH3 pass for each download; not measured. An invalid `Range` gets `malformed_request`, as for other blobs.
