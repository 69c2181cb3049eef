# A bucket that expired old objects stopped the eviction and hid the loss

**Found by:** a model testing the [archive's markers](wrong-archive-answers-not-found.md), before their release.

**How it showed.** Three real nodes evicted to MinIO. The objects older than a cutoff were then deleted, as a lifecycle rule does. All nodes stopped evicting, so their disks would have filled. With 42 blobs gone, `pool status` said "No loss is known" and named a wrong archive.

**Cause.** The pool's marker was written once, at the first eviction, so it was among the first objects to expire. An archive without it counts as wrong.

**Fix.** Each node rewrites the pool's marker and its own at its start and every 3 hours. It rewrites only a marker that its archive lists, so a wrong archive stays wrong.
In the same case, with one node restarted after the cutoff in place of the 3 hours, the nodes now count 42 lost blobs and continue to evict. Without the fix, that restart changed nothing.

**Test.** `tests/storage/blobs/test_archive_markers.py::test_expiry_of_old_objects_is_reported_and_stops_no_eviction` and `::test_renewal_adds_no_pool_marker_to_a_wrong_archive`.

**Cost.** 16 empty writes a day for each node, which a versioned bucket keeps as versions. The marker still expires if all nodes are down for the rule's whole period. The archive is then empty, and the operator creates the marker as for a lost one.
