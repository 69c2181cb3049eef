# With `capacity_bytes`, an old pool stopped on empty disks

**IDs:** scale 1. **Found by:** a model testing old and large pools.

**How it showed.** With about 300,000 files no round opened, and the status called the disks full.

**Cause.** Each capacity request walked the whole blob directory, and a reply after 2 s counted as no room.

**Fix.** One background thread scans, and callers get its last result plus their writes since. They wait for at most 1 s, and not at all while scans are slow. A scan reads a directory of pieces again only if its modification time has changed. Evicted rounds leave no empty directories.

**Test.** `tests/storage/blobs/test_space.py`.

**Cost.** Until a process's first scan of a large directory ends, only the file system limits its writes.
