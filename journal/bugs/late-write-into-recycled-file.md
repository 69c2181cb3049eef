# A late write landed in another upload's file

**IDs:** node-changes 5. **Found by:** a model testing node changes.

**How it showed.** One delayed `pwritev` of round 1 continued in round 2, in a file that a slow upload had claimed. That delta was lost after its receipt.

**Cause.** `store_blob` wrote without a lock, and collection recycled its file.

**Fix.** The writer holds a shared `flock`, and checks afterwards that the path still names its file. `remove_file` recycles only under the exclusive lock, and otherwise deletes. [The stripe checksum](unchecked-working-copy.md) is the second layer. The original case waits for the recycling, which no longer happens, so a copy that accepts the deletion replaces it. Sites now also [avoid a node whose write hangs](hung-blob-volume.md), so the copy stops a second node until the write has continued.

**Test.** `tests/storage/blobs/test_damage.py::test_late_write_does_not_reach_the_next_upload`.

**Cost.** A few system calls for each file.
