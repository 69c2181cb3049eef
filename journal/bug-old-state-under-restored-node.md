# A restored node accepted state from before the restore

**IDs:** operations 8, cluster 8. **Found by:** a model testing the operations; the second by the developers.

**How it showed.** Installed over a surviving machine's directory, a restored node spread the old `nodes.json`, or SQLite applied the old log to its database. A volume of 0.2.0 from before the restore was accepted too.

**Cause.** The copy overwrote each `owner.json`, and a missing one was inferred from records that are the same before and after a restore.

**Fix.** A restored directory has a `nodes.hashes` that allows no `nodes.json`, so the node sets the old file aside. A single node creates its database anew until the backup's records are imported. The marker `restored` makes the node refuse any data without an owner. A directory that `replace-node` writes later lacks that marker.

**Test.** `tests/node/cluster/test_start_state.py`: the three tests `test_a_restored_node_*`

**Cost.** Two small files.
