# Partly fixed: a host can drop an administrator's change that no round has used

**Found by:** a model reading the project's own records (`known 34` of 0.5.0).

**How it showed.** A host deletes a revocation's records from etcd. After a restart of the core workers, the next round opens without it. A host can also answer a command without storing anything, repeat an old revocation or pause, and forge the node set.

**Cause.** A region remembered the changes that it had seen only in memory, and replies to an administrator are unsigned.

**Fixed.**

- The core worker keeps the hash of each unused change in `data/seen-changes.json`, and opens no round without that change. The cost is one small write for each change. A damaged or unwritable file stops no round.
- `pool revoke` reads the members from every node, which TLS authenticates, and repeats the revocation at each one that lacks it. A signed acknowledgment through the first node was the earlier plan. It needs a new signed message, and that node could pass off
  a withheld one as a region that is down. A node that does not answer costs 3 s.

**Open.** None of these was built. Each needs a host that subverts etcd or its API, which can already stop the pool and [leave a site's deltas out](host-omits-saved-delta.md).

| A host can | What a fix needs |
|---|---|
| Acknowledge another change than a revocation without storing it, or a revocation if the administrator reaches no other region | The same check for each kind of change |
| Cause a recovery, or write another epoch, after which the regions forget the change | A recovery may replace any change that is not final, so a region that insisted would stop an honest pool. The epoch would need two regions' signatures. |
| Drop a change that one other region missed while it was cut off, and open the round with that region | Three signing regions, which gives up the loss of one |
| Repeat a revocation after a reinstatement, or a pause | Neither names an order, since a recovery applies them to any log. The anchor would have to list every applied pair of a signature and a name for ever, and a retried request that meets a reinstatement would then stop the pool. |

**Tests.** `tests/deterministic/test_forged_administration.py::test_host_cannot_drop_a_revocation_before_a_restart_of_the_workers`, `tests/node/test_seen_changes.py` and `tests/node/test_revoked_reader.py::test_revocation_that_its_node_only_acknowledges_reaches_the_other_regions`.
The expected failure is `test_host_cannot_repeat_a_revocation_after_a_reinstatement`.
