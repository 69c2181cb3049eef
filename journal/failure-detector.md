# One failure detector, for near and distant nodes

## Problem

Release 0.4.0 judged a node in 11 files. A process that found a peer slow wrote a marker file; the core worker read it into a heartbeat; the vote went back into other marker files; and the
maintenance worker ran the probes that deleted them. Each rule compared a peer with the fastest holders, so across regions a distant node was a slow node. Its writes became full copies, which
were recoded later over the same links.

## Design

| Part | Before | Now |
|---|---|---|
| Evidence of an API worker | Marker files, listed by a thread in every process | A field of the report that it already sends |
| Probes | In the maintenance worker, with a round trip estimate of their own | In the core worker, beside the detector |
| Decision | `Peers`, the markers and `losses.py` | `FailureDetector`, which reads no clock |
| Result | Two kinds of marker, and several queries | One `HealthView` in every process, sent with the routing that API workers already poll |
| Distance | Ten round trips, in the probes only | `estimate_link_time_s`, in writes, reads, probes, reports and the reduction |

A hung or full volume can no longer hide a suspicion. Three detectors stay apart on purpose: a process closes its own dead blob connections, the supervisor's step-down rule must work without the core worker,
and a site judges nodes from outside.

The 11 files had 1,281 lines. The same job now takes 14 files and 1,570 lines, so **the code grew**. The markers' removal saved about 70 lines, and round trips, rates, the view, the leader's placement
and the quiet mode added about 360. The design review expected to save 400, mostly by simpler probes. Each of their rules has a regression test from a real fault, so we kept them all.

## A busy machine looked distant

The first estimate was the minimum of three heartbeats. With four pools on two cores, every pool measured 20 to 270 ms on loopback for its first 2 to 8 s, and so placed pieces by region.

| Option | Verdict |
|---|---|
| The kernel's `tcpi_min_rtt` | Exact and free of scheduling delay, but blind behind a relay or proxy |
| More samples | No count suffices while the machine stays busy. |
| **Five samples within 15% of the minimum** | A link delays every request equally, and a scheduler does not. The same four pools then reported no distance. |

## A link's rate

The rate is the highest that one process's writes have reached, as in BBR. A current rate would be circular: a link that has become slow would excuse itself. The lag limit assumes an eighth of it, since
other processes share the link. The cost is that a distant node whose link collapses is found only by a write or by the disk probe, not by the small probe of every 2 s.

The gain of these limits alone is in [congestion control](congestion-control.md).

## Idle nodes

`benchmarks/rounds/idle_nodes.py`, three nodes with three API workers each, between rounds, in cores. Each row is one run of 25 or 30 s on a busy machine, and includes the rows above.

| Change | etcd | Core | API | Supervisors | Maintenance | Total |
|---|---|---|---|---|---|---|
| Before | 0.186 | 0.135 | 0.102 | 0.068 | 0.035 | 0.53 |
| The supervisor repeats no check while its member has applied nothing; the probes move to the core worker | 0.155 | 0.149 | 0.099 | 0.040 | 0.033 | 0.48 |
| Heartbeats and reports every second while quiet; maintenance rereads only after a write; one status call for each quorum probe | 0.129 | 0.073 | 0.078 | 0.034 | 0.023 | 0.34 |

Side by side with release 0.4.0, twice: 0.46 and 0.46 cores against 0.32 and 0.32. An open round adds the round clock's timers, and was not measured.

**The goal of 0.1 is missed.** Three etcd members with no client use 0.049 cores at the heartbeat of 50 ms, 0.034 at 100 ms and 0.020 at 1 s. So our guess that one detector would remove most of the load was wrong:
heartbeats and reports were about a fifth of it. What remains is about 27 etcd calls a second, and the timers of 18 Python processes.

The next steps would be one quorum read for a node in place of one for each process, and timers that stop while a worker has no request. Each weakens or delays a check that a fault test relies on.
A quiet node notices a failure up to 0.75 s later, which is why it is never quiet during a transfer or within 60 s of a deadline.
