# Events, readers and a second administrator

## The problem

An administrator enrolled a rival as an auditor, the rival exported every delta, and the administrator revoked it. No log had a line about it, and `site disclosure` was identical before and after.

## Where events are stored

| Option | Why it lost or won |
|---|---|
| Decrypt the pool log when asked | A snapshot deletes the entries before it, after as little as 256 KiB. |
| Logged records | A snapshot must fit one transaction, and every site stores it. 100,000 events are about 20 MB. |
| A counter and numbered records | One more read in each write, and a recovery that lowers the counter overwrites events that did happen. |
| **Records that the entry carries and the snapshot omits**, keyed by the entry's index and their hash | The recovery replays them with no new code. Only a return to disks from before the adopted snapshot loses some, and the pool then stores `events_lost`. A backup has them all. |

Reads have no entry. A first backup of 10,000 rounds would send each site 10,000 entries of 2 KiB, and an export must work while the pool recovers. So old disks can lose a read; whoever can cause that has the deltas' disks.
A worker stores one read for each member, round and hour, before the first byte. The caller chooses a blob's kind, and the store can find a payload under another, so whatever is not the round's report or weights counts as a delta.
If the metadata is not writable, the read is refused, and `pool backup --no-submissions` still works.

## A site's list of readers

The commitment has one flag, and each grant of access stores the newest opened round, in a write that compares the round's state. So the record needs no list, and a reader that is added during a round makes no site decline it.

I first withheld only the flagged delta from a later reader. That protects nothing, for two reasons:

1. The update less the other sites' deltas is that delta. So the whole round is withheld.
2. A site that declines the new reader is absent, and the steady shares then fill its place with its *earlier* delta. So a round is also withheld if one of its fills is such a delta, which can last 64 rounds.

A list of names alone fails too, because `enroll --reissue` passes a name to anyone. The site therefore stores when each accepted name was enrolled, until `site apply`. A reissued *site* does not read its flagged deltas either.
Sites without a list keep the documented behavior, in which a new auditor can replay the whole history. The cost of a list: a later administrator's backup lacks those rounds' deltas.

## The second administrator

| Option | Why it lost or won |
|---|---|
| Both run the same command | Each would generate other invitations, and a recalibration is not repeatable across machines. |
| **The node stores the refused request, and another administrator applies it** | One mechanism for the commands and the raw API. The approver sees each change. |

A table lists the settings that are known to be stricter in one direction. Any other change of the gates or the audit needs an approval, so a new field is safe by default.
My first rule let one administrator replace a *revoked* auditor's key; the proposal to reinstate it then did not show the key. Now the new key needs the approval.

Revoking needs none, because a stolen key is urgent. One administrator can therefore revoke the others and block approvals for good, but gains no power by it. The root key is no way out, since the founder holds it.
Not covered: the root key's holder can add a node or restore an old backup, and any reader can copy what it has read.

## Times

`python -m benchmarks.administration.command_times LOGS --sections events`: three nodes and the command share two cores of a busy machine. One run each, but 12 of the large move.

| Command, wall seconds | 5 members, 10 events | 8,000 members, 104,000 events |
|---|---|---|
| `pool events --json` | 1.0 | 2.2 |
| `pool events` | 1.0 | 3.3 |
| `pool enroll --roster`, all new | 1.7 | 8.6 |
| The same, moving every site to another organization | 1.5 | 6.7 to 8.6 |
| `pool enroll NAME` | 1.8 | 2.2 |
| `pool backup` | 1.6 | 3.7 |

`pool events` peaks at 169 MiB there, and filters in the client. Enrolling 5,000 members took [3.8 to 5.8 s](command-times.md) without events, on other cores; the two were not timed in turn.
