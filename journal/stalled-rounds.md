# Reporting a round that does not open or end

**Problem.** The status had one notice for each cause that someone had thought of, and otherwise announced the next round. A lost second region, a failing transition and a hanging one showed nothing
([dashboard 1](bugs/stalled-rounds-not-reported.md)). The only alert waited for twice the interval and the deadline, which is 56 minutes by default, and gave no cause.

## Options

None was measured against another; they differ in what they can miss.

| Option | Result |
|---|---|
| Add a notice for the regions | It fixes one cause, and the next unknown one is silent again. It is kept as an early warning, before a round is due. |
| The controller stores its last failure in etcd | A controller that hangs stores nothing, and a full etcd takes no record. |
| The API worker compares the wall clock with the schedule | It lacks the round's clock, so it calls every round overdue that has resumed after an outage. |
| **The core worker answers on request** (chosen) | Whether a round is overdue follows from times alone. The cause is added afterwards, and may be unknown. Every node attempts every transition, so each has its own. |

## The rule

A round is reported once it has been overdue for 10 s, which is twice a failover.

- **An opening** is due at the latest of: the end of the interval, the end of the previous round, the end of a pause, and the last change of the configuration. A new pool that has not reached its quorum has no due round.
- **An end** is due at the earliest of: the end of the round's budget, in round time; the publication's budget after the last verdict; the deadline, while the round's clock stands still or its inputs are not loaded; and the close, while a second region is missing.

The cause names no site. A node's error message may, so it is a separate `detail` that only administrators and auditors get.

## Cost

Nothing is stored, and no task runs. Sites poll `/v1/progress` in place of `/v1/capacity`, so they send no more requests. An API worker asks its core worker once more in 5 s.
A node whose core worker does not answer, or whose copy of the state may be outdated, reports no stall; it shows as unavailable, and the other nodes report.
