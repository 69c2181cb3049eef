# The disk metrics measured another volume than that of the blobs

**IDs:** dependencies 8. **Found by:** a model testing the dependencies.

**How it showed.** A node with a blob volume of 2 GiB reported 53 GB free.

**Cause.** Only `data/` was measured.

**Fix.** The node reports the fullest of `data/`, `data/blobs/` and `data/etcd/`.

**Test.** `tests/node/test_disk_usage.py`.

**Cost.** None.
