# A corrupt archive object was never reported

**IDs:** storage 12. **Found by:** a model testing the stored data.

**How it showed.** No node could read a truncated object, and the status said "Nothing is lost".

**Cause.** Listings compared only keys, evicted rounds were never checked again, and a failed read left no trace.

**Fix.** Listings compare sizes, each scrub pass schedules 16 evicted rounds, and a failed read leaves a file in `unreadable/` that makes maintenance read the object. [The scrubber finds wrong bytes](damage-known-only-after-a-read.md) of the right size.

**Test.** `tests/storage/blobs/test_archive_faults.py::test_lost_object_is_reported_until_it_returns`.

**Cost.** One `stat` for each listed object of a directory, and 16 listings for each scrub pass.
