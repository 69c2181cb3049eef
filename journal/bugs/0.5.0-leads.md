# Leads from testing 0.5.0 and its fixes

Models that wrote none of the code named these. Each comes from reading, unless it says that it was seen. None has a test or a fix yet.

## Possible losses and wrong answers

- A restore counts its own administrator's acknowledgment even if no earlier one has stored that [enrollment](recovered-enrollment-counts-as-stored.md). A fork would need a pool without witnesses, and then disks from before that enrollment.
- A counter, or a dataset of times, with an arbitrary name is not recognized. Its values equal those of an axis at constant speed.
- A recovery that can neither recompute a lost update nor get a site's copy reverts to the head, and loses a round that was already open. That recomputation was never timed on `full`.
- A host that rewrites a slot faster than another node's watch can get [a second draw](one-host-knows-audit-seeds.md) from that node.
- Sampled logs can score a new episode whose near copy they have trained on. The check for flipped signs was tried on one real task only.
- No test of a forged report uses replay's worker processes, so none covers overlapping rounds. 39 cases passed once with them forced on.
- A second restore from the same backup, after one that lost [the newest round](restore-loses-newest-round.md), may lose all later rounds. A backup from before the sites upgraded lost all 12 later reports. The latter was seen.
- A site's `_defer_outcome` deletes the trace without a late audit. A pending commitment keeps its vote after `report_errors = false`. In sampled logs, `site disclosure --data SUBDIRECTORY` may cache held-out episodes as training clips.
- `site run --rounds 1` may exit without an export if the pool has moved on before it first asks for the head.
- Beside one unusual honest site, the review of version 6 [spares a made-up coalition](coalition-penalizes-honest-sites.md) that version 5 penalizes. Seen.
- Five of 8 honest sites with half the contrast raised the error in 15 of 15 rounds, and `pool explain` had no known cause. In larger pools, [a growth or a recipe change](../long-runs.md#results) can raise it by 0.02 for a round. Seen.
- The sites' round copies can hide a loss on the nodes from an older case script, as they did from `stale_survivor_loses_deltas.py`.

## Possible outages

- On overloaded cores, six forced elections left a healthy pool almost without a quorum for 24 s. Seen once; only a unit test covers the backoff that followed. The forced election and the stream reset never ran with etcd 3.5.
- A member that the leader needs still resets its stream if the leader answers no probe, or while a timely node lags.
- Equally slow disks cause five times the traffic between regions. Seen. A region stayed excluded for over 80 s after its links were restored. Seen.
- With two of three nodes paused, a command fails only after 35 s. With a region lost, `pool explain` takes 12 s, and enrolling 1,500 sites 32 s. Seen.
- A site once logged "Fatal error on SSL protocol" and "Session is closed", without an effect on its rounds.
- A removal of nodes cannot be cancelled once they drain. [Its check for room](removal-without-room.md) omits later rounds, nodes that do not answer, and an archive that fails.
- `replace-node`, killed during its revocation, cannot be repeated with the same output directory.
- 2,000 stored changes with long targets may exceed a snapshot's transaction.
- A balancer that hashes the source address returns a site to a hung node on every connection.
- After `pool revert` to a much older revision, the sites object until they regain their lowest error.
- After a rejoin in the same directory with a stopped daemon, the status asks for the daemon with the replaced key, which the join has deleted.
- An administrator who was idle while all nodes moved knew no address, and a restore then waited for it. With seven nodes, the margin took over 60 s to return after damage. Both seen.
- 10-bit gray LeRobot video is refused with no override.
- After one wrong refusal, each retry of an answer starts at offset 0. On a full disk, the copy after a growth leaves a partial `best-weights.bin`.
- While 1,000 sites reconnected after a restart, `pool status` took up to 29 s, and failed twice. Seen.
- An S3 object that is uploaded again and again counts as the store's outage, and stalls the buffer's refill. `pool upgrade` names no auditor of 0.5.0, whose `--follow` then stops cosigning. Both seen.

## Access and messages

- `replay --allow-lost-rounds` fails at [a lost report](later-backup-keeps-lost-report.md), and advises that option. Seen.
- The `pool status` that founds a pool can name nodes as unavailable, and blobs as unreadable, that work seconds later. A replaced machine keeps its predecessor's notice of wrong results for up to 16 rounds. Both seen.
- Seen: a rollback before a final rotation left an unused `credentials.next.json` at the site.

## Not tried

Expired authorities, a site that uploads wrong weights in a recovery, power loss, `large` with restores, `full` near its sites' disk limit, Amazon S3 and role credentials,
and concurrent repair with an archive or nearly full disks.
