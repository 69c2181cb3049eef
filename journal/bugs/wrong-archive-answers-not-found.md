# A node with a wrong archive answered `not_found` for evicted blobs

**Since 0.5.0.** The pool's marker names the newest ended round at an eviction, and is in the pool log, so an outdated copy and a restored pool's wrong archive are found. A recovering pool evicts nothing and counts no loss. One node on a fresh copy can stop the others' eviction until the archives are merged; that was accepted, since those blobs are then only in the copy. A marker for each eviction would add three to nine log entries to each round. A copy that is made after the newest marker of a round, or that copies the marker before the blobs, still passes until the next one. The rest of this entry describes 0.4.0.

**Found by:** the model that fixed [the case without an archive](replacement-without-archive.md), from reading. A reviewing model reproduced it.

**How it showed.** One of three nodes had another S3 location than the others' archive. It answered `not_found` for a blob that they could serve, and a client does not ask a second node after that.

**Cause.** Only a node without any archive compared the nodes' archive records.

**Fix.** A node answers `unavailable` while another node has a different archive, unless a majority has its own. If every node of a conflict did so, a blob that retention or a restore has removed would stay `unavailable` on all of them.

**Second fix.** The records hold no directory's path, since each node may mount the file system elsewhere. So a node with another directory that contained `v1/` still answered `not_found`, and so did a majority with the same wrong URL. Such nodes also evicted into the wrong archive. Once all of them had, only that archive held the blob, and the corrected pool could not read it.

Empty objects under `v1/markers/` now identify an archive:

- Each node writes one, named after the pool, the node and its `archive_url`, and publishes the name. A node that lacks another's marker has a wrong archive, unless it sees those of a majority. This also finds a node that stays on the original after the others have moved to a copy.
- The first eviction needs the markers of a majority, and records a random marker for the pool. From then on, an archive without it is wrong, however many nodes have it.

A node with a wrong archive evicts nothing, [counts no loss](wrong-archive-counts-loss.md), and answers `unavailable` in place of `not_found`. That now holds for every endpoint, so also for a proof from an evicted report. It still serves what it finds.
A moved or copied archive has the markers. After a restore or an upgrade the pool has no records, and adopts the archive of its majority. Nodes of earlier releases count as agreeing, and record nothing.

**Rejected.** Comparing the paths would stop the eviction in valid pools. A new pool marker for each evicted round would find an outdated copy, but one node on a fresh copy could then stop the eviction on all others; that was not built.

**Still open.** A copy that has the markers, but lacks later objects, counts as the archive, and those objects as lost until they are copied too. A restored or upgraded pool cannot tell that most nodes have the same wrong archive before its first eviction. Nor does the record apply once no node has an `archive_url`: such a pool could never accept the loss, since it has nowhere to create the marker.

**Test.** `tests/node/cluster/test_mixed_archives.py` and `tests/storage/blobs/test_archive_markers.py`. In the latter, `test_outdated_copy_of_the_archive_reports_no_loss` and `test_restored_pool_with_a_wrong_archive_on_all_nodes_reports_no_loss` are expected to fail.

**Cost.** A metadata read and a listing of the markers for each `not_found` of a round's blob, and two of each for a node's eviction of a round. An emptied archive looks like a wrong one, so eviction stops and no loss is counted until the operator creates the marker that the status names.

**An emptied archive.** `test_emptied_archive_degrades_the_status_and_counts_as_lost_once_it_has_the_marker` deletes all objects and restarts the nodes. The status is then degraded, says "No loss is known", and names the marker and the remedy for a lost archive.
The margin stays 1, since no node holds a piece of an evicted blob. The blobs count in `coframe_node_degraded_blobs`, so the only alert is the warning `CoframeRepairStalled`, after 2 hours. With the marker, they count in `coframe_node_lost_blobs`.
