# A restore by 0.3.0 does not start over a machine whose nodes have changed

**Since 0.5.0.** [The founding handshake](../pool-founding.md) has replaced these files, and a node refuses a state that it cannot order. The rest of this entry describes 0.4.0.

- **Found by:** a model testing `524f070`. **Open.**
- **How it shows:** a pool grows from 1 to 3 nodes. The `pool restore` of 0.3.0 writes new directories, which are copied over the surviving ones and started with 0.4.0.
  If all three survive, they resume their old logs and drop the restore, and `pool reconcile` says that the pool was not restored (three runs).
  If one survives, the nodes wait with `1 nodes have a log, but 2 are needed` (one run). Before `524f070`, which closed a fork, the first case restored the pool (one run).
- **Cause:** 0.3.0 writes no `nodes.hashes`, so the old `nodes.json` is [not set aside](old-state-under-restored-node.md), and its generation rules out a first start.
- **Failed fix:** in `ea5ef81`, such a node renamed a `nodes.json` whose target was the nodes of `node.toml`. Both cases then restored, unless one node started with 0.3.0.
  But a pool that 0.3.0 has restored and run has the same file after a cancelled `add-node`. Its repeated installation then lowered the head from 8 to 2, and from 5 to 1.
  That loss is worse than this outage, so the fix was undone.
- **Workaround:** install in empty directories, as the manual says, or restore with 0.4.0.
- **Test:** two expected failures in `tests/node/cluster/test_start_state.py`, and a passing test of the cancelled request.
