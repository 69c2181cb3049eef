# Two regions compute each verdict

## Problem

One node decided each verdict. It ran the gates twice on different cores, which made rounds 48% longer and missed any error that the whole node repeats.
The strict expected-failure test showed it: with one payload bit flipped on node 0, the round published a revision that does not follow from its report.
With separate hosts the node may also be hostile, and then no check that it runs itself proves anything.

## Decision

[The rules](../docs/formats/verdicts.md) are specified with the formats. Two regions each evaluate every delta once and keep a sum of their own. The node that finishes first sends a signed digest to the
other, and that one writes the verdict with both signatures. An attestation doubles as a request to evaluate, so a dispute, a slow partner and a lost one all have one remedy: send it to more nodes.

The options were compared by counting what follows the last answer's commit. Only the chosen one was built.

| Option | Metadata writes | Messages between regions before the write | Why not |
|---|---|---|---|
| Each region writes its digest to etcd | 2 or 3 | A commit and a watch | etcd is the next cost of a delta |
| Record the first verdict, and compare before publication | 1 | 0 | The site has its verdict by then. A difference can only abort the round, and a wrong `audit_failed` is final. |
| One evaluator asks the other | 1 | A round trip | A request parked from the receipt on halves that, but needs a connection for each delta. |
| Broadcast every digest | 1 | One way | 8 requests a delta on five nodes, for a dispute that almost never happens |
| **Push to the partner, and escalate** | **1** | **One way, or none if the partner finished first** | |

Further choices:

- **A revoked key's signature never counts.** Accepting it would let a host with another region's discarded disk forge a verdict. Each node verifies a verdict when it arrives, so a rotation costs nothing
  unless the node also restarts in that round. It then evaluates those deltas itself, which is also what it does with a verdict that one host wrote alone.
- **Timeouts keep one observer.** A second region's timer would add a round trip to every round with a straggler, and the timers differ by design, since a restarted node credits more time.
  Such a refusal has no measurements, so it can only leave a delta out, as any host can through etcd. A hostile host can still get a site suspended that way.
- **Two regions that differ wait.** Refusing the delta would let a wrong region choose the round's deltas. Both evaluate again at doubling intervals, which ends a transient error.
- **The third region tests itself** on one delta a round. Without that, a wrong standby node is found only when it is needed, and then leaves two regions that differ.
- **Each node keeps its own sum.** That replaced the leader's restorer, its two control requests and the heartbeats' counts.
- **No node gives up on a delta.** Before, one success anywhere sufficed. Now the verdict may need exactly the region that failed three times.

## Wrong guesses

- *Follow the first node's selection.* A node that returned from a 10 s pause still held the old selection, and had the lowest index. All nodes went back to it, and both regions rebuilt sums.
  The nodes now follow the most common selection.
- *Hold the selection from the first saved delta.* Just after a start, a node that had not yet heard from a peer kept it out for half a second, evaluated its deltas and began a second reduction.
  It is now held from the fourth verdict.
- *Two single evaluations cost about what one repeated evaluation did, so the rest is gain.* The first part holds, and there was no rest: see below.

## Measurements

One shared machine with a load average of 70 to 130 on 32 CPUs; nodes and sites had four of them.

**Cost.** `close_round.py burst --sites 16` on three nodes, alternating. Core-seconds of all core workers during the second round's burst, publication included:

| | Core workers | `round_s` |
|---|---|---|
| 0.4.0 | 5.1, 5.7, 4.9 | 3.5, 3.7, 3.4 |
| Two regions | 5.8, 6.7, 7.4 | 3.7, 4.1, 4.4 |
| The same code as one region, with its Freivalds check | 5.8, 6.5 | 3.8, 3.8 |

So the second region costs about as much as the check that it replaces, and **a delta's cost has not fallen**. Thread timers of one such round, in ms a delta in each of the two regions:

| Part | ms |
|---|---|
| The evaluation | 82 to 86 |
| The fills of the steady shares, which 0.4.0 lacks | 15 to 23 |
| Blob reads on threads, beyond the third node's | 6 |
| The event loop, beyond the third node's | 10 to 12 |

Two evaluations alone are half of the 320 ms that all of 0.4.0's core workers needed here. Half of the cost therefore needs a faster evaluation; the blob reads and the event loop are 15%.
With `small`, a checking node's loop needs 9 to 10 ms a delta more than the third node's. About 5 of those fetch the missing shards of the payload and the three answers, and sending attestations takes 0.4.
A later change stopped adding fills again after each verdict, and is not in these figures.

The gates now run before the answers only near the close. That saves a decoding, about 5 ms, for each earlier delta in each region. It was not timed by itself, and a burst gains little.

**Latency.** Five nodes on links of 70 to 250 ms, with 12 `full` sites (`region_rounds region-killed`, one run). From the reply to a site's last answer to the start of the verdict's write:
0 to 0.03 s for the healthy round's last four deltas, and up to 1.0 s for the eight that arrived together. When a checking region was killed, the others had selected the third 0.4 s later.

**Loss of 3 of 7 nodes** after the last of 150 receipts, on the virtual clock. Seconds from the fault:

| Regions | Fault | First delta added again | Round ended | Audits |
|---|---|---|---|---|
| One | Killed | 0.25 | 2.5 | 151 |
| One | Frozen | 2.25 | 4.7 | 150 |
| 3 + 2 + 2 | Killed | 0.22 | 3.3 | 308 |
| 3 + 2 + 2 | Frozen | 2.20 | 4.9 | 313 |

**Schedules.** 1,600 with shared regions, of which about half have a wrong one beside their other faults, recorded no wrong verdict and named no node without a fault.
Ten showed that a pipelined commitment hid `conflicting_commitment` from the site, which is fixed.

## What it costs

- Only two regions evaluate. Five nodes that are each their own region, which is the default, have the CPU capacity of one node, where they had that of 2.5. Teams of several regions would restore it,
  but a node would then take sums from a region that it does not trust.
- In a pool of one region, an idle node no longer takes the tail of a busy node's queue. It takes over only when that queue stands still, and the balancing of uploads does the rest.
- The code grew. The evaluator, the accumulator, the slot table and the restorer had 624 lines. With the cross-check and the selection, and the close's additions to the accumulator, they have 1,307.
