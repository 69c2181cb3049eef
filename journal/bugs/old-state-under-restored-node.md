# A restored node accepted state from before the restore

**Since 0.5.0.** [The founding handshake](../pool-founding.md) has replaced these files, and a node refuses a state that it cannot order. The rest of this entry describes 0.4.0.

**IDs:** operations 8, cluster 8. **Found by:** a model testing the operations; the second by the developers.

**How it showed.** Installed over a surviving machine's directory, a restored node spread the old `nodes.json`, or SQLite applied the old log to its database. A volume of 0.2.0 from before the restore was accepted too.

**Cause.** The copy overwrote each `owner.json`, and a missing one was inferred from records that are the same before and after a restore.

**Fix.** A restored directory has a `nodes.hashes` that allows no `nodes.json`, so the node sets the old file aside. A single node creates its database anew until the backup's records are imported. The marker `restored` makes the node refuse any data without an owner. `replace-node` and `add-node` copy it.
An earlier release's restore left only one trace outside `data/`: a node authority that is newer than the pool. Such a node gets the marker once it has claimed its volumes, and so does one whose authority was rotated.

**Open.** In a pool that an earlier release restored, such a volume is accepted if it is attached at the node's first start with this release, because the node's own volume of 0.2.0 looks the same. With `tls = false`, `pool.json` has no date, so that holds at every start. The [checks against old disks](forks-from-old-disks.md) still apply.

**Test.** `tests/node/cluster/test_start_state.py`: the tests `test_a_restored_node_*` and `test_*_refuses_a_disk_without_an_owner`, of which one case is expected to fail.

**Cost.** Two small files.
