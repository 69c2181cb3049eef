# A restore during a growth needed the machines that never started

- **ID:** part of operator-g 3. **Found by** a model testing the operator's tools.
- **How it showed:** the nodes were lost while an `add-node` waited for a machine. The restored pool waited for that machine too, also with `--trust-disk`. Nothing was lost.
- **Cause:** `pool restore` built the requested nodes, since the pool directory need not know whether the growth finished, and a first start needs every node.
- **Fix:** `pool restore --nodes N` builds the nodes from before the last `add-node`. Without it, the command builds the requested nodes and names the option.
- **Not chosen:** a first start by a majority would let reinstalled directories found a second pool beside a node that has served. So the tester's script, which starts two of three nodes, needs the option.
  The smaller count as the default would restore a single node after a growth that has finished.
- **Test:** `tests/node/cluster/test_backup.py::test_restore_during_a_growth_starts_without_the_added_nodes`. It replaces an expected failure that required one of those two designs.
- **Cost:** one option.
