# A restore during a growth needs the machines that never started (open)

- **ID:** part of operator-g 3. **Found by** a model testing the operator's tools.
- **How it shows:** the nodes are lost while an `add-node` waits for a machine. The restored pool waits for that machine too, also with `--trust-disk`. Nothing is lost.
- **Cause:** `pool restore` builds the requested nodes, since the pool directory need not know whether the growth finished, and a first start needs every node.
- **Why it is open:** a first start by a majority would let reinstalled directories found a second pool beside a node that has served. A node count for `pool restore` would be safe, and was not tried.
- **Test:** an expected failure in `tests/node/cluster/test_repeated_installation.py`.
