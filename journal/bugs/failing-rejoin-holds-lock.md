# A node that could not rejoin blocked the other nodes' rejoins

**IDs:** core-f 2. **Found by:** a model testing the core.

**How it showed.** Of five nodes, one started with its etcd port blocked. A healthy node that restarted then was not ready for 646 s. The blocked node logged only `TimeoutError()`.

**Cause.** Each failing attempt held the cluster lock for about 80 s, and did not release it, because a member change that has timed out can still commit.
Another node takes the lock after 5 s without a renewal, but the same node at once. Its retry delay exceeded 5 s only at the ninth attempt.

**Fix.** After an error under the lock, a node defers its next rejoin for as long as it held the lock, up to 10 s. It takes part in a founding meanwhile.
The timeout's message names the port and the disk. In one run each, the healthy node was ready after 72 s with the blocked port, and after 90 s with 8 s for each fsync on the failing node.
Defragmentations and node changes release the lock after an error.

**Test.** `tests/node/cluster/test_failing_rejoin.py`, in virtual time.

**Cost.** A rejoin that fails under the lock is repeated up to 10 s later. Another node still waits for the attempt in progress, and can lose the lock to a second failing node.
