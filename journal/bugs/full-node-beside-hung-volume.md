# A round waited for a hung volume after a full node had space again

**Found by:** a model testing [the fix for a full node beside a slow node](full-node-beside-slow-node.md), which caused it. No release has it.

**How it showed.** On 3 real nodes, node 1's blob volume hung during a round, and node 0's disk refused the revision for about a minute. At 120 s after node 0 had space again, the round was still unpublished, in 2 of 2 runs. Without the refusal it was published beside the hung node.

**Cause.** Node 0 named itself as slow until the round's end, so no node counted as slow. Every node's attempt then included node 1, and waited for its write without a timeout. No attempt failed, so node 0 never wrote again.

**Fix.** A node repeats a refused write of the revision every 2 s, and withdraws its vote once the write succeeds. The hung node is then slow again, which ends the attempts that wait for it.
Unlike an expiry, this cancels a slow reduction only if a majority without the slow node can store the revision.

**Test.** `tests/deterministic/test_stripe_faults.py::test_round_is_published_beside_a_hung_volume_once_a_full_node_has_space`.

**Cost.** Until the write succeeds or the round ends, the node keeps the revision in memory and hashes it every 2 s.
