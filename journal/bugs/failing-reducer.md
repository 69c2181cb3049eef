# One node that failed its stripe blocked the publication

core 5. Found by a model reviewing the design.

**How it showed.** One core worker could not start a thread. It answered heartbeats and `/contributors`, so every plan had it, and 250 attempts failed in 90 s.

**Cause.** A plan needs each of its nodes. Only lost and late nodes were left out, and not those that returned an error.

**Fix.** A node whose export or encoding raises anything but the product's own errors names itself as slow, so the next plan omits it. That does not cover wrong bytes, a wrong
sum in every attempt, or an earlier release. So after three failed attempts with the same connected nodes, the director leaves out each minority in turn.
Voting against a node whose request failed was rejected: one node's error fails the update stripes of all nodes, so every node would get votes.

**Test.** `tests/deterministic/test_node_faults.py`, cases `node_that_fails_its_stripe` and `damaged_update_stripe_in_every_attempt`.

**Cost.** An attempt that leaves a node out rebuilds that node's sum. One faulty node of *n* that does not name itself takes at most *n* + 3 attempts; three of seven take up to 66.
