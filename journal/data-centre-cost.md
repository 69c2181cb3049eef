# The last pass over a delta's cost in one data centre

This continues [the core worker's cost](core-worker-cost.md), and [the GIL of a checking node](checking-node-gil.md) continues it. **The aim, to beat release 0.4.0 on every row, was missed.** The changes below are smaller than the noise of a whole round, and the gap for `full` did not shrink.

## Result

Three nodes and 50 sites on 16 virtual CPUs of an otherwise idle machine, rounds 2 and 3 of three alternating runs. Every delta was accepted. Only the last run of 8d30619c had a replay, which matched.

| | 8d30619c | 0.4.0 | Goal |
|---|---|---|---|
| `full`: nodes' CPU ms a delta | 634, 582, 668, 651, 650, 640 | 601, 551, 566, 586, 533, 510 | Half |
| Of which core workers; API workers; etcd | 427 to 474; 116 to 141; 33 to 39 | 371 to 431; 98 to 114; 37 to 43 | |
| The sites' CPU ms a delta | 350 to 420 | 344 to 375 | |
| Last answer, s | 1.6 to 2.1 | 1.8 to 2.0 | |
| `round_s` | 4.95, 4.44, 5.12, 4.89, 4.92, 4.71 | 3.82, 3.62, 3.64, 3.81, 3.56, 3.31 | A seventh of Flower's 14.3, 14.0, 13.1 |
| `publish_s` | 0.32 to 0.42 | 0.41 to 0.53 | 0.2 |
| `small`: nodes' CPU ms a delta | 189, 193, 209, 217, 232, 210 | 176, 177, 180, 192, 173, 182 | A third |
| Of which core workers; API workers; etcd | 99 to 120; 68 to 81; 21 to 29 | 88 to 96; 54 to 66; 24 to 29 | |
| Last answer, s | 0.85 to 1.03 | 0.84 to 0.92 | |
| `round_s` | 2.10 to 2.78 | 1.46 to 1.57 | |
| Idle cores | 0.195, 0.175, 0.178 | 0.338, 0.378, 0.335 | A fifth |
| 240 sites, nodes on one core: failed requests | 0.2%, 0.2%, 0.0% | 0.6%, 1.6%, and at least 398 requests | Under 2% |
| Deltas a second | 3.26, 3.12, 3.35 | 6.07, 5.41; the third run's was not recorded | Within 10% of the peak, which was not measured |

To save time, the idle and the saturated pool ran at the same time on different CPUs, and Flower ran beside those of 8d30619c only. So **the last row does not compare like with like.**
A factor of 1.8 may still be a real regression: [an earlier pair](admission.md) of simultaneous runs had equal rates, so we repeated it like for like, on 843d17c5: eight CPUs of the development machine, alternating, beside a constant batch job on others.

| Pair | 0.5.0, deltas a second | 0.4.0 | 0.5.0, failed requests | 0.4.0 |
|---|---|---|---|---|
| 1 | 4.04 | 4.42 | 0.2% | 23.4% |
| 2 | 4.55 | 5.41 | 0.1% | 12.7% |
| 3 | 2.93 | 2.67 | 0.3% | 51.2% |

The factor of 1.8 did not recur. Our rate was 0.84 to 1.10 of 0.4.0's, which fits a `small` delta's higher cost. A first series of these runs recorded no rates, through a mistake in our command.

## Why 16 busy cores cost more

`benchmarks/rounds/core_scaling.py`, one run on such a machine. CPU ms for fixed work:

| Busy virtual CPUs | 1 | 4 | 8 | 16 | The development machine, 1 |
|---|---|---|---|---|---|
| An interpreter loop | 20.9 | 15.3 | 15.8 | 20.2 | 6.5 |
| Matrix products in the cache | 19.5 | 24.0 | 19.9 | 37.4 | 6.5 |
| An addition to 82 MB | 4.8 | 8.3 | 18.1 | 24.1 | 3.7 |
| A delta's gates, in processes | 102 | 106 | 132 | 208 | 55 |
| The same in threads | 104 | 113 | 171 | 196 | 48 |

- **Wrong guess:** we took the benchmark machine for the development machine's type. In the final run it had AMD's family 25 without VNNI, and the other has family 26. That is a factor of two before any core is shared, and changes for AVX-512 gain nothing there.
- Products that stay in the cache take twice as long on 16 CPUs, and no longer on 8. That fits two hardware threads on each core, although the guest shows no topology.
- The addition takes five times as long on 16 CPUs, which together move 109 GB/s.
- **Threads cost no more CPU time than processes** for `full`, so evaluator processes would not lower that row. The script does not measure throughput.

A busy virtual CPU of that kind does [34 to 40 GMAC/s](evaluation-pipeline.md), so the 8.5 GMAC of two evaluations need 210 to 250 ms. With 35 for the audit, the passes and the data path, the floor there is about 250 to 280 ms, where half of 0.4.0 is 280.
That is an estimate for these kernels and checks. It leaves the goal almost no room on this machine, but does not prove it impossible, and does not explain why we are slower than 0.4.0.

## Where the round's time goes

The answers end as early as in 0.4.0. The whole loss is between the last answer and the last verdict: about 2.3 s against 0.9 for `full`, and 1.3 against 0.5 for `small`.
In that interval two core workers do what three did, and each also audits every delta. For `small` a node then finishes a delta every 25 ms, with 3 threads or with 8, which suggests its GIL.

`perf` of 24 `full` sites on four shared CPUs with VNNI, before the changes, in CPU ms a delta on all nodes:

| Process | ms | Largest parts |
|---|---|---|
| Core workers' threads | 277 | Products 92; audit 36; interpreter 26; additions 20; page faults 18; decoding 15 |
| Their event loops | 96 | Interpreter 59 |
| API workers | 178 | Interpreter 73; kernel 43; AES-GCM 23 |
| etcd | 93 | Kernel 34 |
| Sites | 348 | Gathering and replaying strips 82; NumPy 39; the update and its hash 30 |

## Each change

All ran on four CPUs of a loaded machine, where equal work varied by 30%. Verdicts, sums and answers kept their bits.

| Change | Gain |
|---|---|
| etcd's timers have a slack of 2 ms. Go's monitor thread sleeps in steps of 20 µs after each request. | 64, 72, 70 to 52, 58, 57 ms a `small` delta, in two pools of 20 sites that ran at the same time |
| One thread call reads a delta's local blobs, one decodes and hashes a fetched blob, and one releases the working copies | About 29 to 13 thread calls a `full` delta; their CPU time went from 15 to 12 ms, in two simultaneous pools |
| A gated delta's payload stays in memory, and its codes only if all deltas' fit | 4.0 to 3.9 reads of a local shard a delta with 24 sites, so no gain there. It is meant for longer backlogs, and was not measured alone with one. |
| A near node that does not evaluate stores no working copy | 1.9 to 1.3 copies a delta, and 3.0 to 2.2 ms |
| The fills are listed once for several verdicts | 1.7 to 0.5 ms a `small` delta |
| 512-bit AES and carry-less products in the audit | 3.5 to 1.7 ms an audit in those functions; nothing without AVX-512 |
| A small model's gates run on one thread at a time | Six threads: 19.9 to 16.2 ms an evaluation, and 95 to 24 sleeps. **Beside a busy event loop** 24.3 to 17.9 ms, but an evaluation ends every 15.1 ms instead of 13.4. Three threads without the lock had 19.7 and 12.0. We kept the lower CPU time. |
| A TLS connection's input BIO holds one record instead of two | By its growth rule about 22 kB of an upload's 0.2 MB; not measured. No change in CPU time. |
| A socket's congestion control is read once instead of twice | One system call a request; not measured |

## What failed

| Idea | Result |
|---|---|
| 8 evaluator threads instead of 6, since only two of the three nodes share the 16 CPUs | `round_s` 5.5 and 5.6 against 5.2 and 5.2; one run each |
| Also a niceness of 0 | 4.6 and 4.7, but the sites' unchanged work took 12% less in that run too |
| 3 threads, or a switch interval of 5 ms, for `small` | `round_s` 2.4, and 2.4 to 2.6, against 2.3 to 2.5 |
| Pinning each evaluator to a CPU, in case the scheduler stacks them | 18.5 ms between two evaluations against 18.8 |
| Huge pages for the interpreter's heap | No gain relative to etcd's time, in two simultaneous pools |
| Fewer Python calls for each TLS record | 5.6 µs against 5.4; the cipher takes 4.3 |
| Full copies for blobs below 256 KiB, such as a `small` payload | No measurable gain in CPU time. At least 24 storage tests need shards of that size, so it was reverted. |

Not built:

- **The third node as an evaluator.** It is the most direct remedy for `round_s`. But the checking node that it relieves must still fetch, decode and add the delta, and in a burst it has often run the gates already.
- **Evaluator processes.** They might shorten a round of `small`.
- **A standby's checksum without a pause.** Each poll drains a checking node's evaluators for up to 0.25 s, and an evaluation here can take longer than that.
- **Cheaper answers at the sites,** beyond the 512-bit kernels. Their gathers already take 5 ns for each cache miss.
