# A pool with a replaced node waited for its first start, and advised a restore

- **ID:** operator-g 3. **Found by** a model testing the operator's tools.
- **How it showed:** after `pool restore` and `pool replace-node`, all three nodes ran and logged `restore a backup`. Nothing was lost.
- **Cause:** a first start needs `first-start` on every node, and a replacement has none. The manual advised the replacement.
- **Fix:** the nodes and the manual name the remedy, which is to install the directory that the restore wrote.
- **Not chosen:** a first start with the replacement. By reading, its workers could create the round state before another node has imported the backup's records. The nodes also cannot tell this state from a pool whose disks were all lost.
- **Test:** `tests/node/cluster/test_repeated_installation.py`.
- **Cost:** none.
