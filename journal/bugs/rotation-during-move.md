# `rotate-certificates` during a move made the old node unreachable

**Found by:** a model testing the operator's tools.

**How it showed.** It was a lead from reading. On real programs, node 1 got its new keys during a pending move and restarted. It was still unreachable after 45 s, although a move may need its disk.

**Cause.** The certificates named only the target's host.

**Fix.** They name the node's hosts in both the current nodes and the target.

**Test.** `tests/node/cluster/test_keys.py::test_rotation_during_a_move_covers_both_hosts`.

**Cost.** The pool directory does not learn that a move is complete, so renewed certificates also name the old host until the next node change.
