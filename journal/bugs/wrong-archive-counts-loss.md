# A node with a wrong archive reported evicted blobs as lost

**Found by:** a reviewing model.

**How it showed.** One of three real nodes was restarted with another `archive_url` after a round had been evicted. It counted 4 lost blobs, which the other two could serve, and `pool status` reports the highest count.

**Cause.** Only a node without any archive left the count to the others. The fix for [`not_found`](wrong-archive-answers-not-found.md) had changed the API alone.

**Fix.** Maintenance and the API ask one function, `ArchiveMarkers.describe_wrong_archive`. While it names a conflict, the blobs count as missing, and the status gives the conflict as its error. A node with the pool's archive still reports a real loss.

**Test.** `tests/node/cluster/test_mixed_archives.py::test_wrong_archive_counts_no_evicted_blob_as_lost`, and `tests/storage/blobs/test_archive_markers.py::test_loss_in_the_archive_of_the_pool_is_reported`.

**Cost.** Two metadata reads and two listings of the markers for each check of a round that lacks a blob. While no node has the pool's archive, none reports a real loss; the status then says "No loss is known", with the error.
