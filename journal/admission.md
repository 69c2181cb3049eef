# Admitting work on saturated nodes

## Problem

On saturated cores, 47% of the requests of 8,192 sites failed or were abandoned. To see it cheaply, we ran three nodes on one core, with `small` sites on two others. With 200 sites the round did not end in 280 s, after 24,000 failed attempts.
Each API worker kept up to 38 bodies and their threads in progress, so etcd and the heartbeats got a small share of the core. The nodes took each other for lost, the sites moved, and every move cost a TLS handshake and a repeated request.

## Changes

1. The upload scheduler limits the number of permits by its event loop's lag: it halves after 50 ms of lag, and otherwise grows by one. The limit in bytes suits memory and links, but is 26 bodies of `small`.
2. A long poll stays on a node that is voted slow for 2 s, as an upload does.
3. A long poll waits 6 s longer while *all* nodes have recently answered a probe late. Uploads do not, so their failover takes no longer.
4. [etcd calls are resent](delta-round-trips.md) by the measured latency.

A fixed lower limit would leave distant links idle. A lower priority for the blob threads would let a descheduled one hold the GIL. Neither was built.

## Result

One run each, on a machine whose other load varied, so only large differences mean anything. The share counts the sites' requests without their log polls.

| Setup | Changes | Failed or abandoned | `round_s` |
|---|---|---|---|
| 400 sites and 3 nodes share 3 cores | 4 | 2.8% | 56 |
| | All | **0.5%**, all of them moves to a shorter queue | 44 |
| 120 sites, 3 nodes on one core | 4 | 35% | 74 |
| | 1 and 4, at a quieter time | 8% | 63 |
| | 1, 2 and 4, directly before the run with 35% | 25% | 71 |
| | All | **14.5%** | 41 |

The goal of 2% is met in the first setup and missed in the second, in which the idle nodes alone take about half of the core. There, three quarters of the remaining failures come before any upload, while all sites
connect and download the genesis: nothing limits handshakes or downloads by capacity. The run with 8,192 sites was not repeated, and the rows with `round_s` also differ in other changes of the evaluation.

## Memory of slow uploads

An earlier measurement suggested that a node's memory grows with the slow uploads. `benchmarks/rounds/upload_path.py --workers 1 --uplink-mbit-s 3` gave a peak RSS of 167, 204 and 235 MB for an API worker with 10, 40 and 80 of them.
A trace of the allocations at 80 found 90 MB of buffers, with each kind at or below a fixed budget:

| Buffers | MB at the peak | Budget |
|---|---|---|
| Arriving segments | 22.5 | 24 MiB, divided among the streams |
| Stripes in replication, and their parity | 27 + 11 | 26 MiB of permits, and half as much parity |
| Segments on their way to a mirror | 8 | 26 MiB |
| Chunks that peers send | 21 | The peers' permits |

So the growth is the approach to those budgets, and we changed nothing. That RSS levels off above 80 is an inference, and was not measured. Beyond 768 streams a worker, each takes at least one segment of 32 KiB.
