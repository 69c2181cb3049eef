# A restore by 0.3.0 does not start over a machine whose nodes have changed

- **Found by:** a model testing `524f070`. **Open.**
- **How it shows:** a pool grows from 1 to 3 nodes. The `pool restore` of 0.3.0 writes new directories, which are copied over the surviving ones and started with 0.4.0.
  If all three survive, they resume their old logs and drop the restore, and `pool reconcile` says that the pool was not restored (two runs).
  If one survives, the nodes wait with `1 nodes have a log, but 2 are needed` (one run). Before `524f070`, the first case restored the pool (one run).
- **Cause:** 0.3.0 writes no `nodes.hashes`, so the old `nodes.json` is [not set aside](bug-old-state-under-restored-node.md), and its generation now rules out a first start.
- **Workaround:** install in empty directories, as the manual says, or restore with 0.4.0.
- **No fix was tried.** By reading, setting `nodes.json` aside whenever `initial-records.json` exists would let the reinstalled directories of a restored pool that has grown found a second pool again.
- **Test:** an expected failure in `tests/node/cluster/test_start_state.py`.
