# Some lost blobs counted as intact until something read them

**Found by:** a model testing the fixes of [storage 12](lost-archive-object.md) and [storage 1](unchecked-working-copy.md).

**How it showed.** `pool status` said "Nothing is lost" beside an archive object with the right size and wrong bytes, and beside shards that 0.3.0 had encoded from a damaged working copy. One such shard among intact ones counted toward the margin for ever.

**Cause.** The scrubber compared the objects' sizes and the shards' own checksums. Neither involves the blob's hash.

**Fix.** `ContentScrubber` reads the archive's objects, divided among the nodes. Once in each process it also rebuilds every blob of which the node has a shard, and compares the shard with the blob's encoding.
A wrong shard is replaced, and a blob that no pieces give counts as lost. As with any damage, this is known after the scrubber has reached the blob, and not before.

**Test.** `test_changed_object_is_reported_without_a_read` and the two `test_scrubber_*` tests in `tests/storage/blobs/test_archive_faults.py`; `test_wrong_shards_with_valid_checksums_are_reported_without_a_read` and `test_scrubber_replaces_a_wrong_shard_with_valid_checksums` in `test_margin.py`.

**Cost.** Each node reads each coded blob once from its peers, and the archive continuously, both within `scrub_bytes_per_s`. From S3, which charges for reads, it reads its share once after a start and then every 30 days.
