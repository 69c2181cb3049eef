# Nodes evicted into an absent archive's mount point

**IDs:** storage 11, dependencies 4. **Found by:** a model testing the stored data, and a model testing the dependencies.

**How it showed.** After the mount returned, 24 of 48 saved blobs were hidden under it.

**Cause.** `is_dir()` is also true for an empty mount point.

**Fix.** A directory is the archive only if it contains `v1/`, which every archive with an object already has. Each call checks that before and after its work, and never creates a parent. The nodes create `v1/` only while no round has ended, since later an empty directory may stand in for evicted blobs. Otherwise every call fails with `unavailable` and names the remedy. An S3 read that gets 404 lists the key, so an absent bucket is no missing object. What remains: a new pool's first start takes the directory that it finds.

**Tried or rejected.** A marker that the first use writes and the metadata records does not help when the first use is the one without the mount. Accepting any mount point fails for a container's bind mount of an unmounted directory.

**Test.** `tests/storage/blobs/test_archive_faults.py::test_empty_mount_point_is_not_the_archive`.

**Cost.** Adding a directory archive to a pool that has run rounds takes one `mkdir`.
