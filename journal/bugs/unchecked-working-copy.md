# A receipt for bytes that no node held

**IDs:** storage 1, core 2. **Found by:** a model testing the stored data, and a model reviewing the design.

**How it showed.** One bit changed in the working copy of a slow upload. The site got a receipt, all three shards encoded the wrong bytes under valid checksums, and the status said "Nothing is lost".

**Cause.** The hash covered the bytes as they arrived. Replication read them back from the disk without a check.

**Fix.** `Upload` keeps the state of its running XXH3 at each stripe boundary, and `read_stripe` checks what it reads against it. A mismatch or a read error deletes that file instead of recycling it, discards the upload and answers `unavailable`. For blobs that earlier releases damaged: a read leaves out each shard in turn, and if none of the combinations has the hash, it leaves a file in `unreadable/`, from which maintenance counts the blob as lost. The scrubber does not decode, so such a blob shows only once something reads it, as a replay does.

**Tried or rejected.** The report proposed `offset_mismatch`. That would charge the site's time and upload limit for the node's fault.

**Test.** `tests/storage/blobs/test_damage.py::test_damaged_working_copy_is_not_acknowledged`, `test_margin.py::test_wrong_shards_with_valid_checksums_are_avoided_or_reported`.

**Cost.** One XXH3 pass over each stripe that is read back; not measured.
