# A node whose etcd member stalled held begun requests for 20 s

rounds 8. Found by a model testing the rounds under faults.

**How it showed.** Three commitments reached a node just after its etcd process had stopped. They waited for 15.6 s and were `late`, while two healthy nodes were idle.

**Cause.** The stall was checked only when a commitment arrived, and replies did not name a stalled node as one to avoid.

**Fix.** A commitment's metadata calls end with `node_busy` as soon as the store stalls. From 20 s before the deadline, replies also name a stalled node, if the other working nodes are a majority. So saturation of all disks still moves no upload.
Naming it at any time failed `test_upload_sends_no_byte_twice_while_etcd_stalls`: early in the round, waiting costs the site nothing.

**Test.** `tests/node/test_admission.py::test_commitment_in_progress_is_sent_elsewhere_when_the_metadata_store_stalls`, `tests/node/test_slow_nodes.py::test_sites_leave_a_stalled_node_only_for_a_majority_that_is_not`.

**Cost.** The sites of a node that stalls alone for several seconds near the deadline send their uploads again to another.
