# `pool nodes --wait` stated a margin that the pool lacked

**IDs:** operator-c 1. **Found by:** a model testing the operator's tools. Its report was lost, so the trigger below was found again from a one-line summary.

**How it showed.** Node 1 of 3 was replaced at its old address. As soon as it was ready, the command said "The pool can lose 1 of 3 nodes". Losing node 2's disk then lost 23 of 120 blobs.

**Cause.** The command computed the margin from the node count, and waited only for a change of the node set. A replacement without `--host` is none. The same run lost nothing if it followed `pool status`, or moved a running node with `--host`.

**Fix.** The command prints the margin of `pool status`. While that is reduced, a node that is unavailable or has not finished its repair is a pending step. If only disk space limits the margin, the command ends and says so. Afterwards nothing was lost in six variants, with and without `--host`, an archive and, for a move, the old process.

**Test.** `tests/administration/test_node_replacement.py::test_replacement_at_the_old_address_is_pending_until_it_has_its_blobs`, `test_wait_ends_with_the_real_margin_if_no_repair_can_raise_it`.

**Cost.** One status request for each poll. `--wait` does not return while a node is down.
