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

## The states, and their tests on real pools

Each test requires the cause, and then applies the remedy. Without a path, the file is `tests/administration/test_stall_remedies.py`.

| No round | Because | Test |
|---|---|---|
| Opens or ends | Nodes wait for an absent node; a recovery waits for sites; a second region is lost | `test_stalled_rounds.py` |
| | A majority is paused; a majority's core workers are down; the node's own is down or restarts repeatedly | Here |
| | etcd's quota is full | `node/cluster/test_etcd_quota.py` |
| | A recovery lacks disk space; the keys require two regions and one is left | `test_command_sequences.py` |
| | A recovery meets a fork or an unconfirmed revision of an earlier release | `release/test_stored_backups.py` |
| Opens | Too few organizations; full disks | `test_stalled_rounds.py` |
| | A pause; retired witnesses; a failing attempt; a lost report or configuration; a damaged record | Here |
| | A withheld revision | `node/cluster/test_finality.py` |
| | An unsigned change | `test_signed_administration.py` |
| | An old format; sites that have not upgraded | `release/test_upgrade.py`, `release/test_stored_backups.py` |
| Ends | Inputs that cannot be loaded; a clock that stands still; a result that cannot be stored; different results; an unreadable reference delta | Here |
| | Different verdicts | `test_wrong_node.py` |

Three more have a test here on a real node with an injected fault: an attempt that hangs without an error, deltas without a verdict after the budget, and a failing commit of a round's end.
An unreadable delta did not produce the second: the nodes refused it at the audit's cutoff, and the round ended.

Writing these tests found [missing and false notices](bugs/missing-stall-notices.md).
