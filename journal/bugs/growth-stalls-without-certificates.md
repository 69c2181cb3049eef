# After a growth from one node, rounds stalled while the new nodes had no certified key

**Found by:** a model that followed up a hang of `test_node_0_never_serves_alone_again_from_its_old_files`. Both causes came with fixes of this release.

**How it showed.** The first round after the growth had its delta and its answers, and no verdict. Three of three concurrent copies of the test hung.
Plain use showed it too: `add-node` without `--wait`, and then the start of the two nodes. No verdict came in 30 s, where the code before those fixes published two revisions.

**Causes.**

1. A verdict needed [a second node](repeated-processor-error.md) once the key set listed several. `add-node` lists the new nodes at once, and they serve before the root certifies their keys. Until then they confirm nothing.
2. In the test, the root never certified them. `add-node` had run in a copy of the pool directory, and stored its [cutoffs](removed-disk-offers-keys.md) in the credentials. Repeated in the other directory within that second,
   it issued certificates that expired one second before the cutoff. A clock that is behind does the same for longer.

**Fix.** A verdict needs a second node once two have certified keys. Until then the node computes each verdict twice, as a single node does. `add-node` and `replace-node` first copy the credentials' cutoffs to `authority/`.

**Cost.** In a pool of one region, a revocation of all but one node's keys also leaves that node to check its own verdicts.

**Wrong guesses.** The region keys, and the client's retired HTTP sessions.

**Tests.** `test_verdict_needs_no_second_node_until_the_root_has_certified_one` and `test_nodes_are_certified_after_a_request_from_another_pool_directory`.
