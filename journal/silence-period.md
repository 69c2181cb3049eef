# A discontinuity waits until earlier disks can no longer resume unattended

## The problem

[Disks from before a discontinuity](bugs/disks-before-a-discontinuity.md) and the abandoned sites hold exactly what they hold after a restart with current disks. No message tells the two apart, but the time does.

## The rule

The log's state has `contact_ms`. A serving pool renews it every few minutes while W witnesses poll, and never while it recovers.

1. A recovery whose `contact_ms` is more than **60 minutes** from the clock also waits for every administrator. The one who made a discontinuity has it in its log.
2. A discontinuity is refused until **65 minutes** after both `contact_ms` and the start of the newest recovery. The 5 minutes allow for the clocks' offset.

So whichever disks exist when a discontinuity is made have an expired contact for ever. Both parts only refuse: with wrong clocks, the pool is as safe as it was without them.

The first sketch counted only the silence that the signing disks had seen. That forks: restore a backup of last week, abandon the sites at once, and start the original disks, whose contact is minutes old.
The signing nodes can vouch only for the time since their own start, hence the second time in part 2. `has_newer_disks` in the test is this case.

That case showed another fault. The recovering pool served its stored round record, number 22 of the abandoned chain, to a simulated site of the new chain, which then ignored rounds 4 to 21.
Disks with an expired contact now serve the sites no record until they have resumed.

## The period

These were reasoned, not measured on any operator's outages.

| Period | A restart without an operator | The wait before `--abandon-sites` |
|---|---|---|
| 15 minutes | Less than one default interval; a slow boot or an upgrade exceeds it | Short |
| **60 minutes** | Reboots, upgrades and short power failures | About the time that it takes to ask the missing operators |
| 24 hours | Also a night | A day, so everyone would override it |

The period is no setting, since old disks with a longer one than the signing disks would break the argument.

A real disaster often needs no wait. A running pool counts from its sites' last contact, so sites that left yesterday are abandoned at once. A recovering pool counts from its start, and so while the operator waits for the sites.
If the old disks are destroyed or have been off for an hour, or in a trial restore, `--no-other-disks` skips the wait. Only the operator can know that.

A marker in the archive would spare the administrators' answer, but the default pool has no archive. It was not built.

## The cost

| Situation | Before | Now |
|---|---|---|
| All nodes are down for under 50 minutes, and R sites answer within the hour | No operator | The same |
| For longer, or from an older snapshot | No operator | Any command of each administrator, or the root key |
| The upgrade of a pool of 0.5.0 whose newest round opened over an hour ago, however short the stop | One administrator's `pool resume` | Each administrator, or the root key |
| A restore of a pool with several administrators | One of them | Each, or the root key. [The adopted log](bugs/restore-skips-later-administrator.md) says who they are. |
| `--abandon-sites` | At once | After 65 minutes (up to 75 in a running pool), or with `--no-other-disks` |
| A serving pool | | One write every 4 to 10 minutes |

The rule assumes that an administrator's directory is not rolled back with the nodes, and that a snapshot does not also restore the clock. Without either, the fork remains possible, as it was.

## The search

From seed 500800000 on, each odd seed scales the periods to seconds, loses most sites for good, and after the discontinuity returns all nodes to the snapshot with only the abandoned sites running.
With the administrators' rule disabled, 8 of the first 20 such seeds fork. With it, 2,000 schedules (600 from seed 500810000 and 1,400 from 500820000, half of them of this kind) had no violation.

An earlier, unfinished run from seed 500800000 had six stalls. In the one that was traced, the discontinuity had [abandoned a key rotation](bugs/abandoned-rotation-locks-site-out.md), so the next recovery waited for a key that no daemon has.
The new step then signed a second discontinuity if a schedule with a rotation stalled, as the older steps did, and all six passed. That [hid a bug](bugs/abandoned-rotation-locks-site-out.md), and the steps are deleted.
