# One upload scheduler, and what a delta costs the API workers

## Problem

In 0.2.0 an upload passed three permit systems: a queue of sites in the API, one turn for fast senders in the receiver, and a limit on stripes
in the replicator. Only the first knew an answer from a payload, and it could only throttle uploads to one while answers waited. A delta cost the API workers
0.28 core-seconds, and a node needed more than 2 GB.

## The scheduler

`docs/timing.md` states the rules. The rejected options were dropped by reasoning.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a permit measures | Bytes, from 1 MiB to two stripes | A count: the bodies range from 20 kB to 80 MB. |
| Answers before payloads | Strict priority, and 12 MiB that only answers may use | Priority alone: an answer would wait for a whole payload, three times in each audit. |
| A slow sender | It passes its permit on, and takes it again for each stripe that it replicates. | No second permit: slow uploads that end together would all be in memory. |
| Repeated requests | They share one permit, go last after ten permits, and are delayed to 4 a second. A known slot gets no second write to etcd. | A lower rate limit: a refused client retries at once, and each refusal costs a signature check. |
| A body of one stripe that arrives promptly | It stays in memory, and its working copy is one file. | The resumable directory for all: two more thread hand-overs, three locks, and a read-back of the stripe. |

Two mistakes. The first version dropped a prompt payload when its replication failed, so eight failures in an outage would have used up an honest site's
upload limit. And sending a blob's first two stripes at once let one hung disk occupy both write threads of a process; the first stripe goes alone again.

## What each change gains

`benchmarks/rounds/upload_path.py --nodes 5 --sites 50 --waves 2` on a quiet machine with 32 virtual CPUs, three alternated runs of two waves. It sends 7.7 MB for each
delta, and downloads nothing. The last five rows each add one change to the second.

| Version | API workers, ms a delta | Median |
|---|---|---|
| Three permit systems | 141 to 165 | 152 |
| The scheduler and the in-memory path, not timed apart | 131 to 145 | 139 |
| glibc's trim and mmap thresholds raised | 134 to 143 | 140 |
| 96 MiB of idle buffers instead of 24 | 125 to 144 | 140 |
| `gc.freeze` and rare collections | 126 to 147 | 139 |
| Hashing and coding on the event loop | 129 to 138 | 133 |
| Bodies from 1 MiB bypass aiohttp's parser | 128 to 139 | 138 |

None of the five is outside the noise, so none was kept, except that blobs below 256 kB use no thread. We had expected page faults and copies to matter.
They do not: with bodies of 350 kB in all, a delta still cost 77 ms on a loaded machine where the full sizes cost 105 to 180. `perf` divides those 77 ms as follows.

| Fixed cost | ms |
|---|---|
| The interpreter on the event loop: 10 API requests, 12 requests to peers, 16 pieces, etcd and transfer reports | 22 |
| The interpreter in threads, and waking them | 13 |
| Creating, writing, syncing and renaming 16 files | 14 |
| OpenSSL 3.0, mostly about four handshakes of 2.5 ms | 10 |
| The rest of the kernel, uvloop, signatures | 18 |

So the nodes now issue no session tickets (0.6 ms a handshake), keep one transfer report in flight to each peer, and make fewer calls for a piece. Those three
were not timed on a quiet machine. Per byte, AES-GCM ran at 2 to 3 GB/s and is a seventh of the total. Not built: a native writer of pieces, which
could save about 12 ms, and kernel TLS, which the test machines lack.

## A retry storm delayed honest sites in the listen queue

With the scheduler in place, `benchmarks/workloads/retry-storm.toml` still had honest sites wait 7.6 s for the reply to a commitment after the leader's death. We
suspected the permits, and then etcd's election. But the replies came in the order of the requests, at 25 a second, and only on new connections: libuv accepts one
connection in each iteration of the loop, and an iteration took 40 ms. The API workers now accept up to 16. The last honest receipt came after 3.3 s instead of 8.2
(one run each, with batches of 32, on a loaded machine). The price is that a flood of handshakes gets a larger share of a saturated worker.

Then both releases ran in turn, three times, each workload on 8 virtual CPUs. The host was contended, and one run of each release hit its time limit with no result.
The first three rows are `benchmarks/faults/degraded_burst.py` with 80 `small` sites on 5 nodes, arriving over 4 s.

| Figure | 0.2.0 | Format version 3 |
|---|---|---|
| Rise of `ack_p99_s`, leader frozen | 1.11, 1.58 | 1.04, 0.86 |
| The same, etcd's leader frozen | 1.73, 0.99 | 0.24, 0.80 |
| The same, etcd's leader killed | 0.98, 0.65 | 0.28, 1.01 |
| Storm: seconds to the last honest receipt | 4.31, 5.57 | 1.79, 2.52 |
| The same with the leader killed | Not reached within the time limit | 4.12, 4.37 |
| Storm: requests of all sites in a round | 4,678, 4,556 | 1,677, 1,799 |

Below saturation, 0.2.0 already failed over within 3 s here. The rise from 2.5 to 6.8 s on separate machines was not measured again.

## Audit processes

The verifier holds a lock for its many short calls, so one process verifies one audit at a time. 50 `full` sites, 40 steps, 3 nodes on 16 virtual CPUs, one run each:

| Verifiers of a node | Last verdict after the last answer | Core workers and audit processes, ms a delta | Node, MB |
|---|---|---|---|
| Four children | 0.45 s | 323 | 2,172 |
| The core worker alone | 0.88 s, at 2.3 cores a node | 287 | 1,437 |
| The core worker alone, with six evaluator threads | Not recorded; `burst_s` was 0.25 s longer | 286 | 1,471 |

An evaluation takes 144 ms on one thread, 53 of them in the verifier. We first let the core worker verify when it was free, with one child for the overflow, to
reach 1.5 GB. On separate machines with 8 cores that made evaluation the bottleneck: the last verdict came 2.8 s after the last answer, with half the cores idle.
One `full` delta, evaluated 48 times on 8 virtual CPUs beside a thread that holds the GIL for a sixth of the time, two runs:

| Evaluations at a time | Threads each | Children | The core worker verifies | Deltas a second | Cores |
|---|---|---|---|---|---|
| 4 | 2 | 1 | Yes | 18.3, 16.6 | 4.5 |
| 4 | 1 | 1 | Yes | 17.1, 15.2 | 3.6 |
| 4 | 2 | 2 | No | 23.4, 20.5 | 5.6 |
| 4 | 2 | 4 | No | 22.3, 20.5 | 5.5 |
| 6 | 1 | 2 | Yes | 23.9, 20.9 | 5.1 |
| 6 | 1 | 3 | No | 21.0, 22.4 | 5.4 |
| 8 | 1 | 2 | Yes | 21.3, 24.3 | 6.2 |
| **8** | **1** | **3** | **No** | **23.8, 25.6** | **6.5** |
| 8 | 1 | 4 | No | 24.6, 28.4 | 7.0 |

We chose speed over memory: a thread for each core up to 8, and three children for eight threads. A fourth child needs cores that the API workers use in a burst.

## Memory

A core worker grew from 567 to 775 MB over four rounds, because reference cycles kept up to four rounds' contexts until a full collection. With a collection
after each round it stayed at 506 to 592 MB. Recycling the buffers of the exported sums would save about 80 ms of page faults on a node in the reduction, but
added 70 MB to the peak, and was dropped. `malloc_trim` after each round freed 10 to 40 MB, and did not lower the peak.

## Not built

Running the gates before the audit has ended would fill the first 1.3 s of a burst. It needs the payload decoded twice, and a subtraction from the partial sum for
every site that then fails or abandons its audit.

## Where a round's time goes

50 `full` sites, 40 steps, 3 nodes and the sites on 16 virtual CPUs of a quiet machine, TLS, the second round, without replay, with one audit process a node, and before the coarser upload of large pools.
Release 0.2.0 ran once, before the three runs of format version 3. CPU times are milliseconds a delta within `round_s`.

| Version | `round_s` | `burst_s` | API workers | Core workers and audit processes | etcd | Sites | Node, MB |
|---|---|---|---|---|---|---|---|
| 0.2.0 | 4.81 | 4.46 | 151 | 358 | 41 | 769 | 2,134 |
| Version 3 | 4.03, 3.91, 3.68 | 3.70, 3.56, 3.35 | 109, 106, 100 | 308, 296, 281 | 34, 33, 31 | 602, 568, 548 | 1,566, 1,566, 1,532 |

The roofline was 1.0 to 1.1 s. The cores are busy throughout, and the sites' answers take half of them: about 0.5 s each even at 40 steps, against a computed
limit of 0.1 s. A `round_s` of 2.4 s needs a total of about 0.65 core-seconds a delta instead of 1.0. Counted over the whole round, training included, a delta cost the nodes 0.68 to
0.73 core-seconds, because an idle node uses about a tenth of a core for heartbeats and etcd.
