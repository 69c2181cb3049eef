# The disk metrics measured another volume than that of the blobs

**IDs:** dependencies 8. **Found by:** a model testing the dependencies.

**How it showed.** A node with a blob volume of 2 GiB reported 53 GB free.

**Cause.** Only `data/` was measured.

**Fix.** The node reports the volume of `data/blobs/`, unless that of `data/` or `data/etcd/` has both fewer free bytes and a smaller free fraction. The fraction alone failed the case: a small, empty blob volume lost to a large, half-full root.

**Test.** `tests/node/test_disk_usage.py`.

**Cost.** None.
