# Where the time goes after the speed work

This repeats [the first table](where-the-time-goes.md), whose method and limits apply. [The questions](faults-at-full-size.md#the-questions) were written before the runs.

**A healthy round closes 1 to 4 s sooner. A round without region a does not, and misses the 12 s.**

## The table

One run of `time-split.toml` on **74fe7e58**, with the first table's seed, 400 sites and 500 steps. All 1,200 deltas were accepted, the checker was clean, and the live replay matched. [The full report](closing-at-full-size-report.md) has every table.

The machines differ from the first run's. We made nodes of the fastest in each region, out of eleven, and they lost at most 2.1 cores to other tenants. The sites trained a quarter faster, so **every round closed at its last receipt,**
and the last site's whole audit counts in `overhead_s`. In the first run every round reached its deadline. So compare the ratios and the second row, and not the first.

| Seconds | Round 1: healthy, cold | Round 2: healthy | Round 3: region a lost |
|---|---|---|---|
| **How long it took (and the limit)** | | | |
| `overhead_s` | **11.3** (8.8) | **11.8** (9.3) | **13.3** (9.7) |
| Its ratio to the limit; before | 1.29; 1.7 | 1.27; 3.1 | 1.37; 1.4 |
| From the last answer until 95% hold the revision; before | **4.0** (2.2); 6.3 | **3.6** (2.2); 6.9 | **5.2** (2.8); 5.3 |
| From the opening until then | 113 (70) | 90 (56) | 98 (69) |
| **Phases: 50%, 90% and all of the sites** | | | |
| Trained | 35, 47, 64 | 31, 43, 64 | 33, 46, 68 |
| Upload begun | 39, 53, 90 | 35, 48, 71 | 37, 52, 76 |
| Receipt | 42, 58, 102 | 39, 53, 78 | 50, 68, 85 |
| Audit answered | 45, 63, 109 | 42, 58, 86 | 59, 75, 93 |
| The long tail of the answers | 46 | 28 | 18 |
| Revision held | 110.8, 112.8, 115.8 | 88.0, 89.5, 92.4 | 97.3, 97.7, 99.9 |
| **Requests: median, and 99th percentile** | | | |
| Commitment | 0.11, 1.3 | 0.16, 2.2 | 0.33, **14.8** |
| Payload | 1.7, 13.5 | 2.0, 13.0 | 3.7, 17.7 |
| From its last byte to the receipt | 0.40, 1.4 | 0.55, 2.2 | 2.4, **10.3** |
| Third answer | 0.79, 6.6 | 0.93, 6.6 | 2.3, 8.8 |
| Download of the update | 1.4, 3.9 | 1.3, 4.0 | 2.2, 4.5 |
| **The mean site, until 90% have answered** | 63 s | 58 s | 75 s |
| Computing | 57.4% | 56.5% | 45.4% |
| Sending | 4.6% | 5.0% | 4.2% |
| On disk | 0.5% | 0.4% | 0.3% |
| Waiting for the workload's delays and pauses | 7.8% | 8.8% | 7.1% |
| Waiting for a node's reply | 2.4% | 3.8% | **16.7%** |
| Waiting for the opening and the other sites | 27.2% | 25.4% | 26.3% |
| **A checking node, from the first upload until then** | | | |
| Cores of 8: API workers; core worker | 0.5 to 1.0; 0.6 | 0.7 to 0.9; 0.6 to 0.7 | 0.6 to 1.0; 0.6 |
| Idle, or taken by other tenants | 5.1 to 6.0 | 5.4 to 5.7 | 5.3 to 6.0 |
| The busiest node's share of its link: in, out | 22%, 21% | 24%, 20% | 18%, 17% |
| Disk busy | 7% to 11% | 9% to 18% | 5% to 10% |
| **Why the last 40 sites answered last** | | | |
| A slower machine | 19 | 19 | 13 |
| The workload's arrival delay | 9 | 10 | 2 |
| A slow uplink | 12 | 11 | 22 |
| The fault | 0 | 0 | 3 |
| **After the last answer** | | | |
| The result is committed; before | 0.48; 1.54 | 0.44; 2.65 | 1.37; 1.20 |
| Node 4 begins to send the update; before | 1.76; 3.89 | 1.32; 4.44 | 1.54 |
| The first outcome; before | 1.43; 2.62 | 1.32; 3.99 | 4.33; 3.16 |

The first run's slow commits came from a node that had lost half of its cores, so part of that row's gain belongs to the machines.
Round 3 had [a defect of the new code](bugs/stream-reset-stalls-bare-majority.md) that slowed its uploads, and was fixed afterwards.

## Old and new in turn

The same workload with 40 steps and no interval, on five nodes and 15 client machines that stayed the same. Each pair had a new seed, and ran the new code first. A run has a healthy round and one in which region a is paused at the peak.
Every delta was accepted, and every replay matched.

| Seconds | 45c20cce | 32ce8fed |
|---|---|---|
| Healthy: from the last answer until 95% hold the revision | 5.2, 6.0, 8.7 | **3.7, 5.0, 4.8** |
| `overhead_s` | 11.8, 9.7, 10.4 | 4.7, 11.7, 10.4 |
| Its limit, which follows the last site's uplink | 7.3, 6.2, 3.2 | 2.6, 9.0, 7.8 |
| `round_s` | 61.8, 66.9, 76.7 | 58.7, 66.6, 56.6 |
| Region a lost: from the last answer | 5.1, 5.6, 10.8 | 4.9, 5.4, 7.6 |
| `overhead_s` | 12.9, 13.5, 15.8 | 12.8, 12.5, 15.1 |
| Its limit | 9.2, 9.6, 6.2 | 9.3, 9.7, 9.3 |
| `round_s` | 76.8, 69.3, 67.6 | 69.9, 65.4, 72.2 |
| `ack_p99_s` | 16.8, 16.4, 18.2 | 16.7, 17.2, **33.2** |
| From the last round's end until the replay of 800 deltas has ended | 186, 198, 198 | **51, 58, 52** |

Only the first and the last row show a gain beyond the noise. In the third new run, node 4 lost 3.8 cores, and the same defect showed. The replay's time includes the wait for region a's return.
Each change's own gain is in [the update's download](update-download.md), [sums before the seal](sums-before-the-seal.md), [a delta's round trips](delta-round-trips.md) and [replay](replay.md).

## 1,000 sites

`thousand.toml`, with the weights preloaded and a new seed; one run each, clean and replayed.

| | 45c20cce | fe2216d6 |
|---|---|---|
| Cores that other tenants took from the standby | 4.9 | 0.2 |
| `overhead_s` (and its limit) | 107 (9.6) | **17.2** (12.2) |
| From the last answer to the commit | 78 | 1.4 |
| From the first download until 95% hold the revision | 20.1 | 8.9 |
| `round_s` | 248 | 102 |

That is within twice the limit, but **the two runs do not compare:** [the first standby lacked cores](standby-takeover.md), and we did not run the old code on the better machines.

## What stands in the way

| Goal | Result | Obstacle |
|---|---|---|
| `overhead_s` at most 12 without region a | 13.3; 12.5 to 15.1 with 40 steps | The last site has 3 to 3.5 Mbit/s, and needs 6.9 s for its audit even with infinitely fast nodes. That leaves 5.1 s for a closing that takes 5.2, and nothing for the audit's further 1.2 s. Its 2.6 MB did not shrink. |
| At most 1.5 times the limit | Met in 3 of 3 rounds of 500 steps, and 4 of 6 with 40 | The misses are 1.8, with a fast last site, and 1.6, with a starved node. |
| 3.5 s from the last answer | 3.6 and 4.0; 5.2 without region a | Healthy: node 4 gets the update 0.9 to 1.3 s after the commit, and has a third of the sites. Without region a: the verdict, the agreement, the commit and the entry cross 250 ms in turn (1.7 s), and the three nodes then send at 74% to 94% of their links. |
| Twice the limit with 1,000 sites | 1.4 times, once | The downloads cost etcd its quorum for 6 s. A standby with 3 cores still falls behind. |
| 1.5 times a healthy round with 18 sites | About 2.9, unchanged | [The election alone takes half of a healthy round.](standby-takeover.md#18-sites) |
| 0.75 of 0.4.0 in one data centre | 1.28 | [The CPU time alone exceeds the goal.](checking-node-gil.md) |
| A live replay within twice its limit | 1.3 to 2.9 times, [extrapolated](faults-at-full-size.md#replay) | The limit itself is known only within a factor of 1.6. |
| A `large` node within 8 GB | Calculated, not measured | [A copy now streams to the disk.](large-budgets.md) |

After a loss, **the uploads still wait for the one remaining link:** a site spends a sixth of its time waiting for nodes. Sending one copy across it instead of two gained nothing measurable in `ack_p99_s`.
