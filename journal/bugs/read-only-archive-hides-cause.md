# The status did not say that the archive refuses writes

**Found by:** a model testing the [archive's markers](wrong-archive-answers-not-found.md), before their release.

**How it showed.** Three real nodes were upgraded from 0.3.0 while a proxy in front of MinIO answered 403 to every write. Each node's error read "1 of 3 nodes have written to the archive", although none had, and did not mention the 403. Nothing was lost.

**Cause.** Maintenance ignores a failed write of the node's marker, and the check before the first eviction counts the node itself without looking.

**Fix.** Before that check refuses, it publishes the marker again, and raises the error of that write.

**Test.** `tests/storage/blobs/test_archive_markers.py::test_refused_eviction_names_the_failed_write_of_the_marker`.

**Cost.** One more listing of the markers for each refused first eviction.
