# Partly fixed: a host can drop an administrator's change that no round has used

**Found by:** a model reading the project's own records (`known 34` of 0.5.0).

**How it showed.** A host deletes a revocation's records from etcd. After a restart of the core workers, the next round opens without it. A host can also answer a command without storing anything, repeat an old revocation or pause, and forge the node set.

**Cause.** A region remembered the changes that it had seen only in memory, and replies to an administrator are unsigned.

**Fixed.**

- The core worker keeps the hash of each unused change in `data/seen-changes.json`, and opens no round without that change. The cost is one small write for each change. A damaged or unwritable file stops no round.
- `pool revoke` reads the members from every node, which TLS authenticates, and repeats the revocation at each one that lacks it. A signed acknowledgment through the first node was the earlier plan. It needs a new signed message, and that node could pass off
  a withheld one as a region that is down. A node that does not answer costs 3 s.

**Open.** Each needs a host that subverts etcd or its API, which can already stop the pool and [leave a site's deltas out](host-omits-saved-delta.md).

| A host can | What a fix needs |
|---|---|
| Acknowledge another change than a revocation without storing it, or a revocation if the administrator reaches no other region | See below. |
| Cause a recovery, or write another epoch, after which the regions forget the change | None exists in a region. An honest rollback replaces a change that is not final, and a host that stops the quorum causes a real epoch, which two regions would sign. `pool revoke` says whether the change is final. |
| Drop a change that one other region missed while it was cut off, and open the round with that region | None exists. To that region, the run equals one in which no change was made and the third region is lost, in which it must sign. |
| Repeat a revocation after a reinstatement, or a pause | Neither names an order, since a recovery applies them to any log. See below. |

**The attempt against an unstored change** is [`checked_changes.patch`](../../experiments/checked_changes.patch). The command reads each node's request hash before and after a change of the members, and repeats the change where that has not moved.
On three real nodes, it stored a change that the first node had only acknowledged. But a node that replies `approval_required` drops the change as before, since a proposal moves no hash, and the command then reports a proposal.
With one node down, a change took 3.2 to 3.3 s instead of 0.2 to 0.3 s; with none, 0.2 to 0.6 s instead of 0.2 to 0.5 s (three runs each). It covers no setting, and was not run with concurrent administrators or in a recovery, so it was not merged.

**The attempt against a repeated revocation** is [`applied_revocations.patch`](../../experiments/applied_revocations.patch). The anchor lists each applied pair of a signature and a name, and the regions refuse a second application.

| One simulated schedule each | Today | With the patch |
|---|---|---|
| A host repeats a revocation after a reinstatement | The round opens without the site | No round opens |
| An administrator revokes again through the HTTP API, without a request ID | The round opens | **No round opens** |
| The held revocation of disks from a recovery is applied to the later log | The round opens | **No round opens** |

It lost. The last row needs no hostile host, and writes what a host could write, so no rule of the verifier separates them. The recovery itself would have to skip applied pairs. Each pair also adds 35 bytes to every later opening's log entry.
And the gain is small: the host then stops the pool instead of excluding one member, which `pool members` shows and `pool reinstate` undoes.

**Tests.** `tests/deterministic/test_forged_administration.py::test_host_cannot_drop_a_revocation_before_a_restart_of_the_workers`, `tests/node/test_seen_changes.py` and `tests/node/test_revoked_reader.py::test_revocation_that_its_node_only_acknowledges_reaches_the_other_regions`.
The expected failure is `test_host_cannot_repeat_a_revocation_after_a_reinstatement`.
