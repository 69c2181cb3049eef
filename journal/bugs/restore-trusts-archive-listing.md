# A restore left out a blob whose archived object was damaged

**IDs:** operator-c 8. **Found by:** a model testing the operator's tools. Its report was lost, so the trigger below was found again from a one-line summary.

**How it showed.** One bit of an archived delta was flipped. The restored pool had lost the delta, although the backup held it.

**Cause.** The restore left out every blob that the archive listed with the right size.

**Fix.** It reads and hashes each such object. The nodes get the others, and upload them again before they evict them.

**Test.** `tests/node/cluster/test_backup.py::test_restore_gives_up_no_blob_of_the_archive`.

**Cost.** A restore downloads every archived blob that the backup has too.
