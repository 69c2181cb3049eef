# The feature cache filled the site's disk

**IDs:** clients-c 4. **Found by:** a model testing the clients.

**How it showed.** On a file system of 5 MiB, a first round was accepted. After more recordings, the cache took 3.9 MB, and the next rounds ended with `No space left on device`.

**Cause.** Only `max_disk_gb` limited the caches, whatever the disk had free.

**Fix.** A cache leaves twice a round's files and 16 MiB free. It checks that at each insertion, at the start and before each round. If an eviction has no space for its journal, the cache file is deleted.

**Test.** `tests/site/test_local_faults.py::test_cache_leaves_the_reserved_space_free`.

**Cost.** One `statvfs` and one `stat` for each insertion.
