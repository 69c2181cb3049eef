# Who may answer a recovery, and for whom it waits

## The problem

0.5.0 forked with no site lying. A witness was a name, and a reissue gives a name to another disk: the new holder counted toward W, and the previous one toward R. Three more forks were listed as inherent,
but their argument showed only that resuming *unattended* is unsafe. The search had missed all of them, since it drew no reissue and had an administrator see the first appointment before any outage.

## The model

`tests/protocol/log_model.py` now has an administrator whose commands change the members. A run appoints only those members, and the administrator stores each command's entry but no appointment. It ran before the nodes' code was written.

| Rule of 0.5.0 | States to its fork | States of the new rule, without a fork |
|---|---|---|
| A witness is a name; two sites | 2,093 | 23,459 |
| The same; three sites with a quorum of 2 | 25,865 | 332,888 |
| The administrator alone answers for the first sites | 1,275 | 2,892 |

| Larger bounds of the new rule | States | Fork |
|---|---|---|
| A reissue by way of an invitation | 712,753 | None |
| Three runs, the only site reissued | 292,827 | None |
| Three runs, the first site | 47,766 | None |

A search in which commands revoke the only site and enroll another was stopped unfinished. The model has one administrator, and no eras, rotations or discontinuities.

## What identifies a witness

These were reasoned; only the last was built.

| Option | Why it lost or won |
|---|---|
| The key | A rotation would need the previous key to store its successor, and the site has deleted it. |
| The invitation's hash | A member that is enrolled by its public key has none. |
| A new field of `Member` | The signed requests and the anchors hash that record, so stored rounds would change. |
| **The name and the number of reissues, in logged records of their own** | A log of 0.5.0 has none, so each of its witnesses is enrollment 0 and keeps its meaning. Sites see no difference. |

An acknowledgment is stored under that ID. An API worker's copy of the members can lag, so it reads the count and then the member, once for each key and epoch. A promise counts by its key alone, since the adopted log can change.
A reissue from before 0.6.0 has no record, so disks from before *that* reissue can still fork.

## A pool without witnesses

| Option | Why it lost or won |
|---|---|
| The administrator must store the appointment | Each new pool would wait for a command after its first sites had started. |
| Wait for enough of the enrolled sites to meet any possible set | The smallest set is a quorum, so this is still 267 of 400, and it depends on settings and organizations. |
| **Wait for every enrolled site and administrator** | Only an administrator enrolls, and its log has each command. A restore already did this, with a record of its own, which is now deleted. |

An invited site cannot join a recovering pool, so waiting for it would be a deadlock. Its attempt to join counts as its answer, [unless it holds a later log](bugs/repeated-join-forks-chain.md). A revocation during the recovery excuses no member, since it may hold the later log.
[An enrollment that the administrator's log lacks](bugs/enrollment-missing-from-log.md) now delays the appointment.

## Disks from before a discontinuity

This fork stayed at first; [the first option below](silence-period.md) has closed it since. Take a snapshot, and let the abandoned sites be cut off from then on. After the rollback, the nodes and those sites hold exactly what they hold after a restart with current disks. A rule that waits in one case waits in the other,
and that restart must need no operator. The options were:

| Option | Why not |
|---|---|
| A discontinuity only after a silence of T, and an administrator for any outage longer than T | It is safe if the clocks are. But each long power failure then needs an operator, and each discontinuity takes T. |
| An administrator only if the answering sites have restarted | A site that was cut off has not. Sites of 0.5.0 cannot say, and a pool on one machine would need an operator after each boot. |
| A marker in the archive | The default pool has no archive. |

The new rule makes discontinuities more common: the reissue of a pool's only site needs one if that site is stopped. Such a reissue had this same fork before, and no root key was asked for.

## The search

From seed 500500000 on, the schedules also draw reissues of running and of stopped sites, key rotations, merged organizations, the revocation of all sites and discontinuities of a serving pool, and no administrator need have seen the first appointment.
On the nodes of 0.5.0, 10 of the first 200 forked. With only the enrollments removed (the mutation `witness_is_a_name`), 2 of 34 that roll back a stopped site's reissue do.
With the new rules, no fork, loss or crash showed in 200 schedules from seed 500500000, 400 from 500510000, and an unfinished run of at least 293 from seed 500501000. Four stalled, all after a rotation, as follows. That is far from three searches of 20,000.
The search found that [an abandoned rotation locks its site out](bugs/abandoned-rotation-locks-site-out.md); a schedule then reissues that site. In seeds 500501292 and 500510253, a reissue overtook a rotation, so the previous daemon never got its enrollment's last key and could not answer. The pool waited for the root key, and a schedule signed for it. Both are fixed since, and those steps are deleted.
[Later searches](recovery-simulation.md#the-violations-of-the-last-searches) found no fork either.
The search still has no node key changes, no workers that outlive a rollback, and not the real `SiteClient`.

## The cost in availability

| Situation | 0.5.0 | Now |
|---|---|---|
| A restart with current disks and running witnesses | R sites | The same |
| A restart before the first appointment, or after a discontinuity or the revocation of all sites | Any command | Each enrolled site and administrator, or the root key |
| More than n − W stopped sites are reissued | Rounds continued if their successors ran | No round until their previous daemons run, or the root key |
| As many are revoked | A round opened, and was withheld | No round opens |
| An upgrade from before 0.5.0 | W sites | All sites, or the root key |
| Only one site holds a later revision of such a release | Adopted | The root key, unless the pool has one organization |

A lead said that an opening can wait for retired witnesses while the status reports a serving pool. It does, but only until W organizations of the next roster are online. W is at most the quorum, so no round could be published before that.
The successors are then appointed, and the status names the retired sites (`test_status_names_the_retired_witnesses_once_their_successors_run`). Nothing was changed.
