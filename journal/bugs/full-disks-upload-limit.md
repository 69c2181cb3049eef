# Full disks cost honest sites their round after 25 s

rounds 3, lead 4 of that report, and cluster 15. Found by a model testing the rounds under faults.

**How it showed.** Each site got `storage_full` 24 times and then the permanent `upload_limit`. The round was skipped although the disks had room 20 s later.

**Cause.** Bytes that the node had refused counted toward the site's limit. So did the permits, so a site that had retried went last.

**Fix.** A request that ends with `storage_full` or `unavailable` from the node counts toward neither, whether the blob store or the metadata store failed it.

**Cluster 15.** The stop of the round's time still ends after 15 minutes. That is documented and needed: only the round's end lets retention and the archive free its space, and no node can save a delta without room.
Sites lose that round, but no acknowledged data. The timer now counts the rest of such an outage as a disturbance, so that no site can get an offense from it.

**Test.** `tests/deterministic/test_node_faults.py`, case `full_disks_of_a_majority`; `tests/node/test_round_clock.py::test_disks_that_stay_full_cause_no_offense`.

**Cost.** While the disks are full, sites send their payloads again every 1 to 2 s.
