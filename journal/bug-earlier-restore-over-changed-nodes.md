# A restore by 0.3.0 did not start over a machine whose nodes had changed

- **Found by:** a model testing `524f070`. **Partly open.**
- **How it showed:** a pool grew from 1 to 3 nodes. The `pool restore` of 0.3.0 wrote new directories, which were copied over the surviving ones and started with 0.4.0.
  If all three survived, they resumed their old logs and dropped the restore, and `pool reconcile` said that the pool was not restored (three runs).
  If one survived, the nodes waited with `1 nodes have a log, but 2 are needed` (one run). Before `524f070`, the first case restored the pool (one run).
- **Cause:** 0.3.0 writes no `nodes.hashes`, so the old `nodes.json` was [not set aside](bug-old-state-under-restored-node.md), and its generation rules out a first start.
- **Fix:** at the first start of such a directory, the node renames a `nodes.json` whose target is the nodes of `node.toml` and that names no other node.
  A first start needs all of those, so no node remains to serve a second chain. Both cases now restore, reconcile and replay (one run each). A restore by 0.4.0 takes the same path as before.
  Node 0 of a pool that 0.3.0 restored and then grew still waits if it is reinstalled alone (one run).
- **Open:** the file stays if it names another node or target, as during a removal or a move. The administrator's copy of a restored pool has such a file after a request, and without it reinstalled directories
  could [found a second pool](bug-reinstalled-minority-founds.md). By reading, it also stays on a machine where 0.4.0 has already written the marker `restored`.
  Install in empty directories, as the manual says, or restore with 0.4.0.
- **Test:** `tests/node/cluster/test_start_state.py`, the tests `*earlier_release*`. The unfinished removal is an expected failure.
- **Cost:** by reading, if only 0.3.0 has run a restored pool and its last change was cancelled, a repeated installation on all nodes returns it to the backup, [as it does without a change](bug-repeated-installation.md).
