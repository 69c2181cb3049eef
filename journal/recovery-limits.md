# What a recovery can and cannot repair

The [pool log](pool-log.md) left eight known forks, wrong results and stalls, most without a test. Each now has a fix, or an expected failure.
The scripts are in `tests/deterministic/recovery/test_scripted_outages.py`. The rejected options were reasoned, not run.

## Fixed

**Current metadata beside old blobs.** The recovery compared only metadata, so it resumed a pool that lacked its last report, its roster or its head's weights, and no round opened.
It now reads the blobs that the next step needs. If one is missing, it takes the path of a restore: the sites return the weights, the log has the configuration, and a round without its report or roster is lost.
A restart pays one read of those blobs for each plan; that was not timed. Six scripts stall without the check.

- My first version checked the roster of an open round only. An opening does not store a roster again that the last report names, so a paused pool still stalled.
- It would also have turned a start with unmounted volumes into the loss of every round, whose blobs collection then deletes. So disks that lack even the first report are left alone, unless at most one round has ended.
- The simulator, which no longer copies these blobs to every node before a rollback, then found a site that got `not_found` for such a round's outcome during the recovery. It now gets `unavailable`.
- Appending one placeholder round instead would rewrite nothing. But sites would wait for an outcome that no node can build, and every later backup would fail.

**Two revisions with one number at the upgrade.** The nodes asked the sites only for later headers. They now ask from the head's number on. A different header there means that the earlier release forked, and nothing says which side is right,
so the pool stays read-only and says so. The administrator starts it from other disks, or signs a discontinuity.

**`replay` and `pool export` during a recovery** are [refused](recovery-simulation.md#the-chain-went-backward-and-the-checker-could-not-see-it).

**The secret of a skipped round.** I found this one while reasoning about the second draw below. A skip does not wait for finality, and a site could fetch its report's extract, which has the round's secret.
If a rollback then reopened the round, that site could search offline for a forgery that passes. The secret is now withheld until the round's end is final. The outcome itself still does not wait.
My first version required the whole log to be final and answered `unavailable`, so a site's `replay` failed whenever too few sites ran. The nodes now find the entry of that round's end, and the replay lists a withheld round as unchecked.

**A rollback undid `remove-node`,** and `pool reconcile` then certified the removed nodes' keys again. The log now has the request, and the recovery repeats it if the disks have a lower generation. Two obstacles had kept this open:

- `reconcile` must certify nodes before they can read the log. It now adds no node to the key set while the pool recovers, so the threshold that the removal lowered stays, and the root need not sign again.
- A restore starts at generation 0, where an old removal would shrink it. My first plan was a lineage in the request, derived from the peer token. A held record is simpler, and also covers a request during a recovery: it replaces the logged one.

The repeated request takes the logged generation. With the next free one, a later request could get a lower generation than disks from before the rollback have.
If the old disks are in the middle of another change, no safe steps may lead to the target. The nodes then log `node_change_lost`.

**Too few pieces beside current metadata.** The abort of a resumed round required that no node had a piece of an accepted payload. With real erasure coding, the current disks have theirs, so the read was `unavailable` and the round never ended.
The simulator stores whole blobs, and could not show that. The abort now also follows when all nodes answer with too few pieces. The independent check saw such a round wait on deltas without a verdict, and I first aborted for those too.
My test then showed that they already get `evaluation_failed` at the audits' cutoff, and that the round publishes the others, which is better than an abort.

## Inherent

The first and the fourth row were not inherent: [waiting prevents them](witness-enrollments.md).

In each row, every participant that is online observes the same in both situations, and the ordinary one must not need the root key.

| Limit | The ordinary situation that looks the same | What closing it would cost |
|---|---|---|
| Disks from before the first sites ran start a second chain | A restart while an invited site has not joined yet | A discontinuity after each such restart, which would name the fork and not prevent it. Any command of the administrator after the first appointment ends the risk. |
| Disks from before a discontinuity resume with the abandoned sites | A restart with those sites | The administrator's answer to every restart |
| A forger whose slot is lost draws again | A site that commits for the first time after a restart | A final log entry for each commitment, which is traffic quadratic in the sites, or the open round at each restart. New challenges for each epoch would make honest sites answer twice, which leaks their data. |
| A site with a stolen disk forges a header of 0.4.0 | An upgrade from a stale disk | The revisions that only sites hold. The earlier release had one key, on every disk. |
| A second node of three crashes before the first one's voter is removed, and the pool waits | The second node was rolled back, and only the first has a receipt | Resuming would lose reports and receipts that waiting keeps. [The options](restart-beside-absent-node.md) |
