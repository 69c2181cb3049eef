# A pool that had lost its configuration served no status

- **Found by** a model running [the data sweep](../storage-campaigns.md) on a single node.
- **How it showed:** with the records of round 0 damaged, the node was ready, but `pool status` was refused instead of reporting the loss.
- **Cause:** the status required the configuration's blob, and also that of the newest round's roster.
- **Fix:** it names either loss in a notice, and omits what the blob would give. The metrics still omit the pool's state, so `CoframePoolStateUnknown` fires as before, except for a lost roster while round 1 is open.
- **Tests:** `test_single_node_serves_its_status_without_*` in `tests/node/cluster/test_data_sweep.py`, and `tests/administration/test_lost_records.py` for the alert.
- **Cost:** none. A pool without its configuration still needs a backup.
