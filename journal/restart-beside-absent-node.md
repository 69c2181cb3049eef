# A restart while another node is down

**Problem.** With one node of three down, a restart of a second stopped the pool until the first returned or an operator gave `--trust-disk`.
The restarted node B and the survivor A cannot tell whether B and the absent C committed an entry before B's disk was rolled back. [Earlier attempts](bugs/running-majority-stays-down.md) lost a write in every run.

## Options

| Option | Why not |
|---|---|
| Any majority of disks starts into the sites' recovery after a timeout | After a power failure, one old disk and one node that boots slowly lose the receipts of sites that are offline. That is a single fault, which promise 1 covers. |
| The same, but the recovery waits for every site | One site of 400 is always offline, and the new epoch has already superseded C's log. |
| B leaves a token with A at an orderly stop | It covers no crash. |
| A saw C unreachable while it had a quorum | C may only have been cut off from A. It makes the loss rarer, and proves nothing. |
| **Remove C's voter while there is a quorum** | Chosen. Every later commit needs A, whose supervisor has kept running, so its disk is current. |

The last was rejected before, because it forked after a `--trust-disk` on other nodes. Every such start now goes through the sites' recovery, which excludes that fork.

## The rule

A majority founds without the absent nodes if every quorum of the last voters includes a survivor. With one voter removed, that holds for 3, 5 and 7 nodes, and every entry is still on a majority of the disks. Two details were found by reasoning:

- **A survivor may have missed C's return.** It could have stored the promotion without learning of its commit. So after it stops its member, it reads its Raft log, and claims nothing if a member change follows what it had applied.
- **The reachable nodes must be a quorum of those voters.** Otherwise A and the returned C could found a cluster while B is cut off, and B would later count as a survivor of the old one.

A voter is removed only when no margin is left. A member whose port refuses connections never resumes, so removing it costs nothing and happens within a second.
A silent one may be paused, and resumes faster than it rejoins, so it gets 20 s. An orderly stop of a second node removes it at once.

**Remaining outage.** If the second node crashes before the removal, or all nodes restart, the pool still waits for the absent node or `--trust-disk`. No rule can be safe there. Nor [for a node that returns without its vote](etcd-rules.md#exceptions) after the second failure.

## Measurements

Three real nodes and three online sites, on four cores of a machine at a load of about 50. Each time runs from the second node's stop until a write succeeds after the recovery. Before, the pool never resumed.

| Third node | Second node | Seconds |
|---|---|---|
| Killed | Killed and started | 3.3, 3.7, 3.7 |
| Paused, so every probe of it takes its timeout | Stopped in order and started | 16.6, 18.0, 18.2 |

The first test of the stale survivor also passed with the rule removed, because it waited for a log line that an earlier start had written. It now gives the wrong founding 12 s to happen, and fails without the rule.

## A second crash before the removal

`experiments/complete_voter.patch` counts the restarted node as a survivor if its log has the epoch of the survivor and every entry that the survivor has applied. The guess was that an old disk lacks some of those.

| Three real nodes, without workers | Result of three runs |
|---|---|
| B and C are killed at once, and B starts | A quorum after 3.1, 3.3 and 3.8 s. Without the patch, the pool waits. |
| A is paused, B's disk is saved, B and C commit a record, C is killed, B returns to that disk, A resumes | **The record was lost in two runs.** In the third the pool waited. |

A snapshot from A's absence has all that A knows, so the patch lost. Asking the sites *before* a new epoch remains unbuilt: no worker runs without a quorum, and a promise lists no receipts, which sites of 0.5.0 could not add.
