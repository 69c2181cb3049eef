# What a recovering pool lets its callers do

**The problem.** Until a recovery has adopted the newest log, the nodes authenticate callers by outdated members. A [revoked administrator removed nodes](bugs/former-administrator-removes-nodes.md),
and [revoked auditors read deltas](bugs/restored-pool-serves-deltas.md). The cause was a default: a route worked during a recovery unless it had `requires_serving`, and a second, separate check held back only sites.

| Option | Outcome |
|---|---|
| Add the flag to the two routes | Rejected: the next route would repeat the bug. Going through all routes found [more](bugs/former-administrator-removes-nodes.md). |
| Refuse everything but the log's endpoints | Rejected: `pool revoke`, `pause`, `status` and `reconcile` must work, and monitoring must show the recovery. |
| Require the root's signature during a recovery | Rejected: the root key is offline, and most recoveries follow a plain restart. |
| **Each route declares its states, and the default is a serving pool** | Chosen. [The list](../docs/formats/recovery-access.md) of the others is short. |

The first three were reasoned, and not built.

**What a former member still gets.** The status, the members and the settings. The members and settings are from before its revocation: a log that is later than the revocation also contains it.
A former administrator can also revoke members, pause, and have the nodes generate keys. The adopted log voids the first two, and an offered key is useless without the root.

**Wrong guesses.**

- Refusing the blob route as a whole would have stopped `pool revoke`, which reads the configuration. So the route stays open for the public records alone.
- The first version refused a round's outcome. `test_a_majority_publishes_nothing_before_its_sites_have_answered` failed, since that long poll is how a client waits through a recovery. It has only the caller's own verdict, and is open again.

**The test.** `tests/node/test_route_access.py` runs the real handlers on a node's real directory, without a core worker, so the test sets the mode. It tries each route with 10 callers in 6 states, in about 5 s for each state.
A route that its table lacks fails it. A member that was revoked since the disks looks like a current one, so the table's recovery routes are exactly what that member reaches.

**Cost.** During a recovery no weights, proofs or events can be read, and the nodes cannot be changed. A serving pool compares one value in memory for each request.
