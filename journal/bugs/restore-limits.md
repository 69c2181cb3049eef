# What a restore cannot recover

**Since 0.5.0** the [pool log](../pool-log.md) replaces the mechanisms and tests below. Suspensions and key changes are in the log. Only weights of which no copy exists stay lost.

**Since 0.6.0** (`known 13`) the [round copies](restore-loses-ended-rounds.md) also rebuild the best weights from the updates, and carry the withheld episodes and the newest events, read events included
(`test_round_copies.py::test_restore_keeps_the_best_revision_the_events_and_the_open_round`). The events have a fixed 32 KiB, since their size would show a site who reads and enrolls.
Still lost: all of these if no copies continue the backup; episodes and read events that are later than the last ended round; the events of one round beyond 32 KiB; and proposals.
A copy of the episodes in the administrator's directory was not built: the administrator has the logs, and one command repeats the upload.

**IDs:** cluster 6 and 7, model 26. **Found by:** a model that read the journal and the code.

| Case | State |
|---|---|
| A completed revert is repeated | Fixed. A checkpoint says whether the open round serves the revert (`test_revert_that_the_last_lost_round_completed_is_not_repeated`). It is still repeated if only the administrator's earlier checkpoint survives. |
| The best revision is later than the backup | Fixed. The 32 sites that keep the checkpoint copy the best weights when they train from them, and supply them (`test_best_revision_after_the_backup_stays_the_best`). That costs them one more file of the model's size, and its copy before the training. If none of them has, as with sites of earlier releases, and the archive lacks them too, no copy exists, and the newest revision that is no known regression takes the role. That case is open. |
| A suspension of the last 15 s is lost | Open: `test_suspension_after_the_newest_checkpoint_is_recovered`. Only the lost disks had the verdict. Closing the gap means that a round ends only once sites have stored its checkpoint, which lets sites delay the pool. |
| Whoever can write a backup can change its sites and settings | Fixed. The pool signs them (`test_backup_with_altered_members_is_refused`). A writer can remove the signature, so the evidence is in `pool/admin`, which the writer lacks: `pool init` and each signed `pool backup` leave a marker, and an unsigned backup then needs `--allow-unsigned`. [A revision of format 4 is evidence too](stripped-backup-without-marker.md). Open for an upgraded pool without the marker: nothing tells a stripped backup that ends before format 4 from a real one of 0.3.0, which must restore by the documented command. Release 0.3.0 cannot read a signed backup. |
| A replaced key works until its owner sends the certificate | The same gap of 15 s: any later checkpoint has the new key, and `reconcile` waits for the owner's report, which sends the certificate. |
| A reinstated site stays revoked | No bug. No revocation is lifted, `reconcile` names the site, and the site can still supply revisions. |
| No site supplies a checkpoint | No bug. `reconcile` stops and says what to repeat, and `--keep-members` leaves the pool paused. |
| Deltas, reports and withheld episodes after the backup are lost | No bug. They were only on the lost majority of the disks, which is outside the promise of a receipt. |

**Why no fix exists for the suspension.** Take two runs with the same backup and opening. In one a site answers its audit correctly, and in the other with a forgery. All nodes' disks are lost right after the verdict's write, before
any other member has received another byte, and the site deletes its own files. What survives is the same in both, so the restore must treat the site alike. Suspending it would punish the honest one, and every other site of that round.
The expected failure is the second run.

An earlier copy only moves that instant. If the round's end waited for the sites' copies, the verdict would still exist first, and only on the nodes. If its disclosure waited too, an absent site would delay every refusal,
and without a majority of honest copies the forger could be the only holder. What the forger gains is one audit without a penalty for each loss of the whole pool; its delta was refused. The same argument holds for a key change
that reached only the nodes and a member that stays away.

A second model checked the argument, and agrees that no design closes the gap. It does not show that 15 s is the minimum: sites fetch the checkpoint at each opening and every 15 s, and a fetch at each round's end would shorten the gap.
The 15 s count from the round's end, since a checkpoint has only the standings of ended rounds. A failed audit in a round that never ended is lost with that round, however early its verdict was.

The tests are in `tests/node/cluster/test_reconciliation.py`.
