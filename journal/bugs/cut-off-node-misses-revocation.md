# `pool revoke` reported success while a cut-off node still accepted the member

**Found by:** a model reading the project's own records (`known 41` of 0.5.0).

**How it showed.** With one node's etcd member suspended, `pool revoke` printed `Revoked`, and that node went on answering the member for up to 30 s. It served the head's weights and the status, but no delta, and took no write.

**Cause.** `MAX_MEMBERSHIP_AGE_S` lets downloads continue through an election. That is a lease on the copy of the members, and the writer did not wait for it.

**Fix.** `pool revoke`, `enroll --reissue` and the approval of a reissue then create a barrier, a counter in the metadata store. Each API worker confirms it once its copy equals a linearizable read from after the barrier. The command
ends when every worker of every node has confirmed, or after 32 s, when the leases of the others have ended. It names the nodes for which it waits.

**Options that lost** (by reading).

| Option | Why not |
|---|---|
| A lease of 0, which the earlier expected failure asked for | Every download fails in each election. |
| The command asks each node's API | The kernel picks one of a node's workers for each connection. |
| A refused connection counts as a stopped node | A firewall refuses too, while the member still reaches the node. |
| Workers renew their leases in etcd, so that a long absence costs no wait | Idle writes, and a full metadata store would stop the downloads. |

**Cost.** While a node is down, these commands take 32 s. The change itself applies on the other nodes at once, as before. Otherwise each worker reads the members once and writes one record.

**Two later gaps.** A model read that a node which regains its quorum after those 32 s answers from its copy until the watch has resumed. A test with a delayed watch showed it. After 15 s without a read, a worker now compares its copy with
the store once before it authenticates again; shorter elections cost nothing. An administrator's `pool rotate-key` now waits for a barrier too.

Other members' rotations do not. A barrier makes each worker of each node read all members, which for 8,192 is 1.5 MB, and 17 to 32 ms of its event loop for the decoding alone (three runs). At 50 requests a second, one site
could then occupy every worker. Waiting 32 s without a barrier would delay each rotation, and protects nothing that the node does not end by itself at the same time. A member whose key is stolen needs a reissue anyway, since the thief can rotate too.

**Limits.** `POST /v1/admin/revocations` alone does not wait. A watch that lags by over 17 s while reads succeed is not noticed. The confirmations are unsigned. The same entry of 0.5.0 lists [further limits](documented-limits.md), which remain.

**Tests.** `tests/node/test_revoked_reader.py::test_revocation_is_reported_only_once_no_node_accepts_the_member`, which replaces the expected failure, the next test in that file, and `tests/node/test_member_barriers.py`.
