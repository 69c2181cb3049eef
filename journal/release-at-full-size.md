# The release on separate machines

## The questions

They were written before the runs. One machine cannot answer either: five nodes alone need 40 cores, and [4,000 sites' own event loops lag there](crowds-of-sites.md#a-round-of-4000-sites).

1. [The last table](closing-at-full-size.md) predates the round copies, the owed answers and the regions' keys. Do 400 `full` sites across three regions still publish and replay with them, and what do they cost a round?
2. Two of 4,000 honest sites timed out when a node was killed, and that run ended before the round that would have removed their offenses. Does an honest site keep one?

## 400 sites across three regions

One run on d548ad6f, with [the headline's links](headline.md#method), five nodes and 15 client machines of 8 cores. It is `time-split.toml` with a new seed, 40 steps, no interval and `burst = true`.
**All 1,200 deltas were accepted, the checker was clean, and the live replay matched.**

| Seconds | Round 1: healthy, cold | Round 2: healthy | Round 3: region a paused at the peak |
|---|---|---|---|
| `overhead_s` (and its limit) | 9.3 (6.8) | 11.7 (9.5) | 10.4 (5.4) |
| From the last answer until 95% hold the revision | 4.4 (2.5) | 3.9 (2.5) | 5.8 (2.9) |
| The same in [three runs before those changes](closing-at-full-size.md#old-and-new-in-turn) | 3.7 to 5.0 | | 4.9 to 7.6 |
| `round_s`, from the burst's start | 53.7 | 53.2 | 58.7 |
| `ack_p99_s` | 4.2 | 4.0 | 25.9 |
| A first answer's request, median; before | 0.33; 0.22 | 0.48 | 0.68; 0.38 to 0.40 |

The closing is within its earlier range. **The uploads do not compare:** we set `burst` by mistake, so 90% of the sites began within about 10 s of its start. In an earlier run they began within 26 to 33 s of the opening. One or two nodes also lost over 3 cores to other tenants.
The slower answers may be that load, or the regions' keys. The 500-step headline was not repeated.

## 4,000 sites

`node-loss-4000.toml` with a new seed, on three nodes and eleven client machines of 8 cores. Node 0 was killed after 40% of round 2's receipts, and stayed down. Both live replays matched.

| | Round | Accepted | `round_s` | `ack_p99_s` | Cores that the two other nodes lost to other tenants |
|---|---|---|---|---|---|
| d548ad6f | 1 | 4,000 | 195 | 4.7 | 1.7 and 2.1 |
| | 2 | **3,966** | 388 | 102 | |
| | 3 | 4,000 | 311 | 85 | |
| With [the fix](bugs/shed-connections-time-out-audits.md) | 1 | 4,000 | 211 | 10 | 0.6 and 1.4 |
| | 2 | 4,000 | 172 | 8.6 | |

**In the first run, 34 honest sites got `audit_timeout`.** Both nodes logged a late audit for each, and none was suspended after round 3. The cause was a bug: the nodes closed those sites' connections unanswered, and charged them the time.
The second run had no timeout. It does not show what the fix gains, because its nodes had more cores and were far less overloaded.

## The last commit in one data centre

What did the bug fixes cost a round of 50 `full` sites? 8ba9cc09 is the last change to the source of 0.6.0, and f2c353d7 is 0.5.0.

`taskset -c 0-15 python benchmarks/rounds/release_costs.py --rows full --rounds 2`, with the workload's own seed, 1. 0.5.0, 0.6.0 and Flower ran in turn, three times, without a warm-up, on 16 virtual CPUs (AMD family 25, AVX2) of one otherwise idle machine.
These are all the runs, in order, and round 2 unless stated. **All 600 deltas were accepted, all six live replays matched,** and Flower's three results were correct.

| | 0.6.0 (8ba9cc09) | 0.5.0 | Flower 1.42 |
|---|---|---|---|
| `round_s` | 4.65, 4.46, 4.58 | 4.17, 4.48, 4.53 | 13.68, 13.51, 13.19 |
| `round_s` of round 1 | 4.42, 5.05, 4.54 | 5.35, 4.52, 4.14 | |
| `upload_s` | 1.37, 1.16, 1.36 | 0.73, 1.23, 0.74 | |
| Last answer, s | 2.10, 1.88, 2.09 | 1.80, 1.96, 1.77 | |
| From the last answer to the last verdict, s | 1.93, 1.87, 1.83 | 1.79, 1.85, 2.09 | |
| `publish_s` | 0.32, 0.37, 0.33 | 0.33, 0.32, 0.35 | |
| `burst_s` | 4.35, 4.12, 4.25 | 3.92, 4.13, 4.21 | 5.49, 5.35, 5.07 |
| The nodes' CPU ms a delta | 660, 630, 666 | 563, 598, 607 | |
| Of which core workers | 472, 446, 471 | 406, 434, 439 | |
| Of which API workers | 142, 139, 146 | 114, 119, 122 | |
| The nodes' CPU ms a delta in round 1 | 627, 689, 632 | 726, 635, 565 | |
| The sites' CPU ms a delta | 374, 362, 400 | 361, 376, 375 | |
| The largest node or server, GB | 1.65, 1.56, 1.60 | 1.49, 1.55, 1.51 | 18.2, 18.3, 18.1 |

The wait for the last verdict is `burst_s` less `publish_s` and the last answer.

By the medians, **a round takes 1.02 of 0.5.0's time,** and the ranges overlap. It is 2.9 times as fast as Flower's, where the goal was 5. It takes 1.39 of the 3.30 s that 0.4.0 had in [an earlier run](checking-node-gil.md#result), where the goal was 0.75.
The nodes use 10% more CPU time a delta than with 0.5.0, and those ranges do not overlap. Round 1 shows neither difference.

**The gain of 17e17f1a did not show.** In that earlier run it had rounds of 4.00 to 4.22 s, and waited 1.31 to 1.47 s for the last verdict, against 0.5.0's 2.02 to 2.07.
That commit was not timed again, and the seeds and the machine differ. So these runs do not say whether a later fix took the gain, or which.
