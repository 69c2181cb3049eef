# Reads of evicted revisions filled the disks

**IDs:** storage 10, and the leads on a pending revert and on slow archive reads. **Found by:** a model testing the stored data.

**How it showed.** A replay of 66 rounds failed with `storage_full`, and left no room for a round.

**Cause.** Each download stored a local copy of the revision.

**Fix.** An evicted blob is served from memory, under the download permits. Its read outlives a cancelled request, and the newest result stays for 30 s. The weights of a pending revert count as in use, and maintenance brings them back from the archive.

**Test.** `tests/storage/blobs/test_archive_faults.py::test_read_of_an_evicted_revision_stores_no_copy`, `::test_cancelled_read_of_the_archive_serves_the_next_request` and `::test_evicted_weights_return_to_the_nodes_when_a_revert_needs_them`.

**Cost.** A later download reads the archive again, and must keep 1 MB/s or resume with `Range`.
