# Restoring a backup without reissuing a revision number

## The problem

A backup ends at revision `b`. The sites hold up to `m > b`. A restored pool that opens a round signs a second revision `b + 1`,
and every site has proof of a fork. Round numbers have the same problem: a site never commits twice in one round.

## Options

None of the rejected options was built, so this entry has arguments and no timings.

| Option | Outcome |
|---|---|
| Skip ahead by a safe margin | Rejected. A revision names its parent's hash, so the chain cannot have a gap. |
| Start a new pool from the old weights | Safe, but every site enrolls again and the history is cut. It remains the answer to a stolen signing key. |
| The administrator collects files from the sites | Rejected for 400 sites. The agent already polls the pool. |
| Wait for a majority of the sites, or all but a quorum | Rejected. That bounds the true head by the reported one plus 1, and one site alone may have seen that revision. |
| **Wait for every site that is not revoked** | Chosen. A revision that no site holds can be reissued harmlessly. Revoking is the only way to stop waiting, so there is no unsafe option. |
| Rebuild from one surviving node | Left out. Reports are on a majority of the nodes, so one survivor lacks some. |

Sites send only messages that the pool signed. A lying site can withhold its head, which harms only itself.

## What the first sketch missed

- **Sites kept only their head.** The headers between `b` and `m` were nowhere. They now append every header to a file.
- **A site enrolled after the backup** is unknown, and may hold the newest revision. The signed round record names the roster,
  so sites send the roster too, and the pool waits for everyone on it.
- **A site revoked after the backup** would come back silently. `reconcile` stops until the administrator decides.
- **No site may hold the head's weights,** if the pool failed while it was distributing them. The next round then starts from the
  newest weights that exist, as an ordinary revert.
- **A gap in the results** would stall paging, waiting sites and blob maintenance. Each lost round gets a result that says so,
  and replay reports it as not rechecked.

`test_restore.py` restores a backup of revision 1 on three nodes after revisions 2 and 3, with a delta saved in round 4 and a site
that the backup does not know. Round 5 publishes revision 4 on the old revision 3, and no site records evidence of a fork.

## A backup that could not be restored

`pool backup` tolerated every missing blob except a record, because retention deletes deltas. A pool that had lost its newest
weights, and so needed a restore, therefore replaced the last restorable manifest with one that `pool restore` refused. A scheduled
backup would have done this unattended. A code review found it. The command now checks the blobs that a restore requires before it
replaces the manifest.

## A rotated administrator key

Following the operations page in order (`backup`, `rotate-key`, `restore`, `reconcile`) left a pool that nobody could
administer: the backup enrolled the old key, and `rotate-key` had deleted it. Enrolling whatever key `pool/admin` holds was
rejected, because an offline copy of `pool/` may hold a key that was replaced after a theft. `restore` now generates a key
when the one in `pool/admin` is not an administrator's in the backup. That grants nothing new: `pool/` holds the signing key.

## A key that was replaced after the newest roster

Neither the backup nor any roster knows the new key, so the restore enabled the old one, which may be stolen.

| Option | Outcome |
|---|---|
| The site keeps a rotation that its old key signed | A thief of the old key can sign one too. It does not cover a reissued invitation. |
| The pool certifies each key with a counter | The restore sets the counter back, so a lost certificate can outrank a key that is issued afterward. |
| **The pool certifies each key with its time of change** | Chosen. The time only orders one member's keys, and never falls. |

A thief could still rotate first and get a later time, so sites cannot rotate while the pool is read-only.

## Revocations and suspensions after the backup

Sites first kept an encrypted copy of the roster. It showed who was absent, but not why, so the administrator had to revoke a suspended site for good or let it back in.
It missed a revocation after the last opening, the offense counts that double a suspension, the penalties, and the settings: a pool that had closed
`delta_access` after its backup opened it again.

| Option | Outcome |
|---|---|
| Each site reports its own entry and proof | Rejected. A forger withholds its own offense. |
| The auditors' replays | Rejected. They are optional, and store only a cosignature. |
| Revoke every site, as for auditors | Safe, but the administrator then reinstates 400 names with no better knowledge. |
| Put the state in the signed round record | Rejected. It would not fit etcd's small records, and changes only at an opening. |
| **An encrypted checkpoint of members, standings and configuration** | Chosen, in place of the roster copy. One honest holder suffices, and none can forge one. |

Member records have no order that survives a restore, and a new field would break a rolling upgrade. So the merge is commutative: the newest key wins, and a revocation
always does. A site that was revoked and reinstated after the backup may therefore stay revoked; `reconcile` lists the revoked.

Sites lag by up to 15 s, so each command also stores the checkpoint in its own credentials before it returns, and `pool restore` applies that one before any node starts.
Another administrator's directory cannot be seen, so `reconcile` then stops and asks. No evidence exists for a verdict of the last 15 s, or for a revocation of those 15 s whose
credentials directory was lost as well.

Reading the code also showed that a backup from before any site had joined waited for nobody, and could fork. It now waits for the invited sites.

## A revert or a pause after the backup

The first checkpoint had only the configuration, and the manual said to repeat a revert. But `reconcile` opened a round at once, on the rejected base.
It also overwrote a revert that was repeated before it. And if the head's weights were lost, it chose the newest that existed, which a completed revert may have discarded.

| Option | Outcome |
|---|---|
| Always end a restore paused | Rejected. It adds a step to every restore, and still relies on the administrator's memory. |
| **Put `revert_to` and `last_round` in the checkpoint, and pause only if one may be missing** | Chosen. That is the case in which `reconcile` already needs `--keep-members`. |

The signed headers name each revision's base, so the restore follows those links from the head, or from the revert's target, to the first weights that exist.
The best revision must be on that path too. A checkpoint does not say whether its open round was already the revert's. If that round published and no
later checkpoint survived, the revert is repeated, which costs one round and never uses a rejected base.

A review found that a site could displace the checkpoints with a roster, which it may know from an earlier release. If it reported the newest round's roster first, the pool ignored
checkpoints of the round before, and `reconcile` finished with the backup's standings and settings. A roster now supersedes only a checkpoint's members, and in version 3 it does not excuse a missing checkpoint.
