# A full node and a slow node kept a round from being published

**IDs:** core-c 1. **Found by:** a model testing the core. Only a summary of its report remains, so the trigger was derived again from the code.

**How it showed.** On 3 real nodes, every write of node 0 failed, and node 1 had a link of 0.5 MB/s. All deltas were saved, but 429 attempts ended with "fewer than 2 nodes stored the same revision". The round was published when the faults ended, after 100 s. With only the slow link it took 7.9 s.

The summary can also mean both faults on one node. That did not reproduce: at 0.1, 0.5 and 2 MB/s, the other two nodes published within 5 s.

**Cause.** A reduction leaves out the slow nodes if the others are a majority. The full node counted toward that majority, although it could not store the revision.

**Fix.** A node whose disk has refused a revision names itself as slow until that round ends, or [it has stored the revision](full-node-beside-hung-volume.md). If the remaining nodes are then no majority, the existing rule counts no node as slow, and all take part. Earlier releases understand the vote.

**Rejected.** The vote of `record_lag` expires, and its expiry would cancel a reduction that waits for the slow link.

**Test.** `tests/deterministic/test_stripe_faults.py::test_slow_node_stores_the_revision_that_a_full_node_cannot`. With the fix, the real nodes published 28 and 26 s after the opening, under both faults.
In one run at 0.1 MB/s, the uploads lasted until the faults ended: each needs a copy on the slow node, which kept losing its connections at that rate. All three deltas were then accepted.

**Cost.** One failed attempt in each such round. Until the round ends, the full node may lose its sites and etcd's leadership.
