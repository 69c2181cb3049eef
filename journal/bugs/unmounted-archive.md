# Nodes evicted into an absent archive's mount point

**IDs:** storage 11, dependencies 4. **Found by:** a model testing the stored data, and a model testing the dependencies.

**How it showed.** After the mount returned, 24 of 48 saved blobs were hidden under it.

**Cause.** `is_dir()` is also true for an empty mount point.

**Fix.** A directory is the archive only if it contains `v1/`, which every archive with an object already has. Each call checks that before and after its work, and never creates a parent.
Only the operator creates `v1/`; `pool init` prints the command. Without it, every call fails with `unavailable` and names the remedy, and nothing is evicted. An S3 read that gets 404 lists the key, so an absent bucket is no missing object.

**Tried or rejected.** The first fix let the nodes create `v1/` while no round had ended. A new pool that started before the mount then still lost what it evicted: no program can tell an empty mount point from a new archive.
A marker in the metadata fails in the same way. Accepting any mount point fails for a container's bind mount of an unmounted directory.

**Test.** In `tests/storage/blobs/test_archive_faults.py`: `test_empty_mount_point_is_not_the_archive` and `test_archive_that_is_mounted_after_the_first_round_hides_no_blob`.

**Cost.** Every new directory archive takes one `mkdir`.
