# Enabling the archive by a rolling restart reported lost blobs

**ID:** core-e 5. **Found by:** a model testing the core.

**How it showed.** After two of three nodes were restarted with `archive_url`, `pool status` said that 36 blobs were lost, until the third was restarted too.

**Cause.** Each node evicted by its own setting. The node without the setting could not read an evicted blob, and counted it as lost.

**Fix.** Each node publishes its archive under `nodes/archive/`, and evicts only while all records agree. A difference shows as the node's maintenance error, and so does a node without a record once the next round does not fit. A node without an archive counts a blob as missing, not as lost, while another has one; that node reports a real loss. Earlier releases publish nothing, and waiting for them would let full disks stop the rounds. So until the upgrade is complete, an upgraded node evicts only if the next round does not fit.

**Test.** `tests/node/test_ledger_catalog.py::test_node_evicts_only_while_all_nodes_publish_its_archive`, `tests/storage/blobs/test_archive_faults.py::test_eviction_waits_until_all_nodes_have_the_archive` and `::test_node_without_the_archive_counts_no_evicted_blob_as_lost`. `::test_archived_blob_that_only_the_other_nodes_evict_is_not_missing` covers an upgrade from 0.3.0, in which the first version of this fix held the margin at 0. `test_full_node_evicts_nothing_beside_an_earlier_release_without_the_archive`, in the first file, is expected to fail.

**Cost.** One more metadata read in each maintenance pass. Disks fill further during an upgrade. A node that is down when the archive is enabled delays eviction until it returns or is replaced. A node of 0.3.0 without `archive_url` still reports a loss if upgraded nodes with it evict for space.
