# One node's bad read deleted an archive object that the others relied on

**Found by:** a model testing the core, by reading; then reproduced with three blob stores in one process.

**How it showed.** Two nodes had evicted a blob. The third read wrong bytes from the intact object, uploaded it again, read wrong bytes again and deleted it.

**Cause.** A failed read-back was blamed on the object, although the fault may be the node's.

**Fix.** An object is never deleted for a failed read-back; a file in `unreadable/` keeps it from counting as archived. After any bad read, a node overwrites an object only once a trial object has passed its read-back.

**Test.** `tests/storage/blobs/test_archive_faults.py::test_node_with_a_faulty_view_of_the_archive_destroys_no_object`.

**Cost.** One more write and read after a bad read. Until a corrupt object is replaced, only the node that noticed it counts the blob as unarchived.
