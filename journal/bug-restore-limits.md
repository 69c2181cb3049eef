# What a restore cannot recover

**IDs:** cluster 6 and 7, model 26. **Found by:** a model that read the journal and the code.

| Case | State |
|---|---|
| A completed revert is repeated | Fixed. A checkpoint says whether the open round serves the revert (`test_revert_that_the_last_lost_round_completed_is_not_repeated`). It is still repeated if only the administrator's earlier checkpoint survives. |
| The best revision is later than the backup | Narrowed: it stays the best if a site or the archive has its weights, and a known regression never replaces it. Otherwise no copy of those weights exists. Open: `test_best_revision_after_the_backup_stays_the_best`. |
| A suspension of the last 15 s is lost | Open: `test_suspension_after_the_newest_checkpoint_is_recovered`. Only the lost disks had the verdict. Closing the gap means that a round ends only once sites have stored its checkpoint, which lets sites delay the pool. |
| Whoever can write a backup can change its sites and settings | Open: `test_backup_with_altered_members_is_refused`. A signature would not help while the unsigned backups of earlier releases must restore, because a writer can remove it. Readers are revoked in any case. |
| A replaced key works until its owner sends the certificate | The same gap of 15 s: any later checkpoint has the new key, and `reconcile` waits for the owner's report, which sends the certificate. |
| A reinstated site stays revoked | No bug. No revocation is lifted, `reconcile` names the site, and the site can still supply revisions. |
| No site supplies a checkpoint | No bug. `reconcile` stops and says what to repeat, and `--keep-members` leaves the pool paused. |
| Deltas, reports and withheld episodes after the backup are lost | No bug. They were only on the lost majority of the disks, which is outside the promise of a receipt. |

The tests are in `tests/node/cluster/test_reconciliation.py`.
