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

That conclusion was wrong: 200 slow uploads took 263 MB. There were four causes.

| Cause | Change |
|---|---|
| A stream took an equal share of the buffer budget at its start, so the shares added up like the harmonic series. | The budget is enforced, and is 16 MiB. |
| Buffers below 256 kB came from the C heap, whose peak added to the arena's. | The arena serves 64 kB and more. |
| A request held up to two reads of 256 kB, and a consumed one through an empty slice. | The first read is 32 kB, and later ones are at most half of the next segment. |
| A slow upload of several stripes passed its permit on while three of them were in flight. | Each such stripe has its own permit. |

Peak RSS of an API worker in MB, one run each. The changes were not measured apart, and the rows of three nodes lack the limit of half a segment.

| Slow uploads on the worker | Before | After |
|---|---|---|
| 10 and 80 of 7.7 MB, three nodes | 164, 231 | 171, 207 |
| 200 of 4.5 MB, three nodes; afterwards 243, since the sites divided unevenly | 263 | 263 |
| 6 and 23 of 82 MB, one node | 146, 234 | 138, 164 |
| 40 and 320 of 3 MB, one node | | 151, 215 |

The buffers no longer grow: in the last row the arena had 42 and 46 MB. **Each open upload still costs about 0.2 MB,** for its TLS state, its chunks and its tasks. Only a limit on their number would end that,
and it would make slow sites wait for each other.

## Admitting requests, and moving fewer sites

`benchmarks/rounds/saturated_nodes.py` runs three nodes on one core. With 200 sites, 4.5% of the requests failed, for two reasons.

1. A worker handled a whole burst of commitments in one iteration of its event loop, so its peers found it slow, and its sites left. Now it starts two requests in each iteration, apart from uploads, which have permits.
2. Equal nodes sent sites back and forth, since their speeds were estimated from few verdicts. Now a site moves only to a node with at most half as many payloads. It loses nothing by moving later.

| Version | Sites | Failed or abandoned | Of which moves | Deltas a second |
|---|---|---|---|---|
| Release 0.4.0 | 240 | 11.3% | 2.4% | 2.90 |
| Before | 200 | 4.5% | 1.7% | 3.99 |
| The first change | 120, 200, 300 | 0.1%, 6.1%, 3.4% | 0.1%, 2.2%, 2.9% | 2.93, 2.41, 2.56 |
| Both | 240, 240, 60 | 0.9%, 0.0%, 4.0% | 0.9%, 0.0%, 0.9% | 2.92, 2.89, 2.27 |

Only release 0.4.0 and the run with 0.0% ran at the same time. The machine's other load changed the CPU time of a delta between 240 and 410 ms, so the rates compare badly, and the first change's own gain is not shown.
The abandoned requests of the run with 60 sites were long polls. In the runs whose logs we read, those followed a vote that one node was slow.
