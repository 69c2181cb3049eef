# One view of the peers' health

[One failure detector](failure-detector.md) has since replaced the marker files.

## Problem

In 0.2.0 a node learned that a peer was slow only from blob writes or a reduction. Between rounds there are none, so a link of 0.1 MB/s on
etcd's leader stalled the pool: the leadership left after 1 to 25 s, and once not at all. Each process also judged its peers alone, so an API
worker kept writing to a node that the core workers had already voted out.

## Design

| Part | Before | Now |
|---|---|---|
| Evidence | Lag of writes; lag in a reduction; lost heartbeats | The same, and probes, and connections that are lost twice |
| Verdict | A majority's vote in the core workers, for rounds only | The same vote, written to marker files that every process's blob store reads |
| Recovery | Probes with a fixed margin of 0.1 s | The same probes that detect, with an allowance of ten round trips |
| Durations | Constants in four modules; two values named `MIN_LAG_S` | `concurrency/timing.py`, derived from one timeout |

A process still pings a peer on which it has requests pending. That closes dead connections, which a vote of other processes cannot do.

The probes climb from 16 KiB to 12 MiB only while the result is unclear. A fixed large probe would fill a link of 0.1 MB/s for a minute, and a
fixed small one cannot tell 250 from 2,500 Mbit/s. In a healthy pool of five, each node sends about 140 kB/s of probes (computed).

The old margin had a fault that we found by working through a wide-area pool: a node 80 ms away needs several round trips for TCP's slow start,
so once it had been slow, it could never pass a probe.

## Measurements

`python -m benchmarks.promise_check campaign links`, 7 nodes, a 40 s interval, format version 2. Three nodes at a time get a link of 0.1 MB/s or are
cut off, for 36 s each; etcd's leader is among them in four of six faults. The machine's load was 25 to 150 on 32 cores.

| Variant | Seed | Longest gap between openings, s | Timely deltas not combined |
|---|---|---|---|
| 0.2.0 (`promise-check.md`) | | 44.1, 44.8, 49.8 | |
| Probes, and resigning when the followers stall | 43 | 46.3 | 6 findings in one round |
| Also lost nodes in the shared verdict, and the rule for two losses | 43, 44, 45 | 40.9, 40.1, 40.8 | 0, 1, 0 |

The first variant failed for a reason that we had not expected. The congested nodes dropped and regained their connections every second or two, so
a probe failed instead of being slow, and named nobody. They had also lost their etcd quorum, and the shared verdict listed only *available* slow nodes.
Each write tried them again, and uploads took 14 to 24 s. The last two changes were not measured apart.

`separate-machines.md` and `promise-check.md` have two later corrections to how a suspicion counts.

The one delta of seed 44 got `round_timeout`, without a penalty, at a load of over 100. Its logs were overwritten before we read them.
