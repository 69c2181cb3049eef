# A longer retention reported losses, and a shorter one stopped repair

**IDs:** storage 14 and 15. **Found by:** a model testing the stored data.

**How it showed.** After a rise from 2 to 0 the status said "36 blobs are lost" for ever. A node with a shorter setting than the others rebuilt 6 of 18 shards.

**Cause.** Each node derived the blobs to keep from its own current setting.

**Fix.** Repair uses the longest setting. `nodes/expired_round` records the newest round that has ever expired. That record only excuses absent submissions and never causes a deletion, so a wrong value loses nothing. A pool that raised its setting under 0.3.0 has no such record, and keeps its count.

**Test.** `tests/node/cluster/test_failure_margin.py::test_longer_retention_reports_no_loss_and_old_status_files_do_not_survive_a_start`, `tests/storage/blobs/test_archive_faults.py::test_node_with_a_shorter_retention_repairs_what_the_others_keep`.

**Cost.** One metadata write for each round, with a retention window.
