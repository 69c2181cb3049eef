# Slow regions and 1,000 sites on separate machines

## The questions

1. With 400 `full` sites, does a slow, flapping or half-connected region still cost more than a lost one?
2. With 1,000 sites and a lost region, what does the standby wait for, and how far is `overhead_s` from its limit?
3. On the same machines and in turn, is the new closing faster than the old one? And where does the time go at full size afterwards?

One machine cannot answer these: the nodes alone need 40 cores, and fewer sites do not saturate the links.
Five nodes and 15 client machines of 8 cores answer all but the last part, which needs the 135 client machines of [the first table](where-the-time-goes.md).
[A later entry](closing-at-full-size.md) answers the last two questions. After the second run below we added one: do its results hold if the fault comes at the peak of the uploads?

## Method

`benchmarks/workloads/regions/partial-faults.toml`: 400 sites of 40 steps and an interval of 180 s, with a new seed for each run. The nodes are a, a, b, b and c, on the faster five of eight machines, with [the headline's links](headline.md#method).
Sites have links of their own to the other regions, so a cap or a cut applies between the nodes, and only a lost region is cut off from the sites too. A fault lasts past the round's end. Each row is one round.

**All 6,000 deltas were accepted, the checker was clean, and each run's live replay matched.**

## Results

The second and third runs have the source of 1364dd1c. The figures of 0.5.0 are a tester's, from other machines and rates, with faults 13 to 57 s after the opening.

| Fault | `round_s` | `overhead_s` | `ack_p99_s` | Failed requests | The healthy nodes' longest time without a quorum, s | 0.5.0: `round_s`, `ack_p99_s`, failed |
|---|---|---|---|---|---|---|
| **Third run: at the peak,** 18 to 22 s after the opening | | | | | | |
| Region a is lost (a cold first round) | 75 | 12.7 | **15.6** | **8%** | 2 | 90, 8, 3% |
| Its links carry 28 Mbit/s | 58 | 7.3 | **20.1** | **8%** | 0 | 117 to 156, 70 to 107, 12% to 72% |
| It is cut off for 6 s in every 15 | 61 | 13.3 | **14.2** | **11%** | 0 | 136, 15, 7% |
| **Second run: after the peak,** at 30 s, when most sites had their receipts | | | | | | |
| None (cold) | 71 | 12.4 | 1.7 | 1% | 0 | 70 to 80, 2 to 3, 2% |
| Region a is lost | 61 | 11.1 | 4.5 | 7% | 1 | |
| Region b's links carry 35 Mbit/s | 65 | 9.9 | 8.6 | 6% | 3 | 101, 54, 34% |
| The link a-b carries 80 Mbit/s | 49 | 6.5 | 3.7 | 5% | 0 | 91, 46, 31% |
| Region b is cut off for 5 s in every 13 | 58 | 6.5 | 4.3 | 5% | 0 | |
| Region a's links carry 25 Mbit/s | 60 | 12.0 | 11.1 | 7% | 4 | |
| **First run: ed9e9851,** at 30 s | | | | | | |
| None (cold) | 75 | 5.6 | 1.7 | 2% | 0 | |
| Region a's links carry 30 Mbit/s | 79 | 13.3 | 38.8 | 25% | 19 | |
| The link a-b carries 100 Mbit/s | 70 | 9.9 | 12.2 | 7% | 3 | |
| Region a is cut off for 6 s in every 15 | 91 | 14.7 | 13.5 | 10% | 2 | |
| Region a is lost | 79 | 7.1 | 16.8 | 8% | 0 | |
| Region b's links carry 20 Mbit/s | 69 | 10.0 | 16.0 | 17% | 5, and many changes of the leader | |

The first run showed that a region's exclusion lapsed during an election, and that transfers for a slow link went back and forth. [Both](congested-links.md) [were fixed](etcd-rules.md) before the second.
`round_s` and `overhead_s` follow the last site's arrival and uplink, which vary by more than the faults' effects. So these runs show only that no fault costs much more than a lost region.

| Goal | Result |
|---|---|
| `round_s` within 10% of the lost region's | Met in the second and third runs |
| A flapping region's `overhead_s` within 2 s of it | Met: 13.3 against 12.7, and 6.5 against 11.1 |
| At most 4 s without a quorum | Met in these two runs, but [not on one machine](etcd-rules.md#results) |
| `ack_p99_s` of 12, and 5% of failed requests | **Missed at the peak, also for the lost region.** Every payload then crosses the one link of 500 Mbit/s. The tester's lost region had been gone since the previous round. |
| A return within 10 s | Lost nodes took 3 to 10 s. **After 28 Mbit/s at the peak, one node took 33 s,** and had reset its append stream 56 times in that round. |
| `pool status` in 1.5 s, and 3 s with a region lost | From a client machine in region b that also ran sites, in the second run: a median of 1.4 s without a fault (at most 2.9), and 1.9 to 2.8 s with region a lost. Under the other faults at most 4.5 s. None of 100 failed. |

The failed requests include polls that a site cancels when it changes its node: about 40% of them in the first run's lost round.

## Replay

From the last round's end until the summary, the 2,400 deltas took 128 s in the first run and 98 s in the second, on 8 cores. That includes the wait for the slow region, and the checker.
At the same rate 4,800 would take 196 to 256 s, against 586 s with 0.5.0 and [a limit of 89 to 146 s](replay.md). We did not replay 4,800.
