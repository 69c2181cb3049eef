# A pool that has lost its configuration serves no status (open)

- **Found by** a model running [the data sweep](storage-campaigns.md) on a single node.
- **How it shows:** with the records of round 0 damaged, the node is ready, but `pool status` is refused instead of reporting the loss.
- **Cause:** the status reads the configuration's blob.
- **No fix was tried.** Such a pool needs a backup in either case.
- **Test:** an expected failure in `tests/node/cluster/test_data_sweep.py`.
