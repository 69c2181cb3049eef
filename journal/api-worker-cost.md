# What a delta and an idle pool cost the API workers and etcd

## Problem

In a round of 50 `full` sites, the API workers and etcd took 190 ms for each delta, where the goal for the whole node is 170 to 270. Three idle nodes used 0.32 cores, and the goal is 0.1. **Both goals are missed.**

All runs had 3 cores of a machine with a load average of 20 to 35. Consecutive runs of one build differed by up to 50%, more than any change below. So the variants ran **at the same time** on the same cores.
That equalizes the noise, but lets a change of the scheduling policy affect the other variants.

## There is no hot spot

`perf` on the API workers in `upload_path.py --sites 50 --workers 1`, at 90 to 98 ms for a `full` delta without its download:

| Part | Share |
|---|---|
| Interpreter, uvloop and aiohttp's C modules | 35% |
| Kernel, of which `fsync` 3.6, `openat` 1.7 and switches of threads 4.8 | 29% |
| OpenSSL 3.0 | 20% |
| libc, mostly copies | 8% |
| BLAKE3, XXH3 and erasure coding | 4.5% |
| Signatures and challenge proofs | 2.8% |

In a real round, a `small` delta causes 13 HTTP requests, 2 readiness probes, 10 stored pieces, 2 working copies, 4 reads of shards, 6 slot writes and 2 local reads.
In a sample of the main thread's CPU time, no function outside TLS and the event loop has more than 2%.

etcd's cost is that of waking three processes. Milliseconds on all members for one call, at 50 calls a second, above their idle time, in two runs:

| Call | JSON gateway | gRPC |
|---|---|---|
| Transaction of 3.6 kB | 5.2, 4.7 | 4.2, 4.1 |
| Linearizable read | 2.2, 2.6 | 1.1, 1.8 |
| Local read | 0.4, 1.1 | 0.3, 0.7 |

## Changes

A delta is one of `upload_path.py --sites 45 --sizes 100000 11000 21000 1500000`, as the mean of six waves. Idle cores are from `idle_nodes.py`, one run each.

| Change | API workers, ms a delta | Idle cores | Kept |
|---|---|---|---|
| The blob threads use `SCHED_BATCH`, so that they do not preempt the event loop that holds the GIL | 47.8 to 45.5 | | Yes |
| All processes use it | 47.8 to 47.3, and 48.3 to 44.6 | | No: etcd would wait for a time slice at each step |
| Periodic work starts at the wall clock's ticks, and one thread call rereads a process's certificates | | 0.263 to 0.209; etcd 0.105 to 0.075 | Yes |
| A small HTTP client for etcd (`experiments/etcd_http_client.patch`) | 49.7 to 48.3 | 0.274 to 0.263 | No: 3% does not justify our own parser |
| An audit's replies share one signature of the receipt | Four signatures fewer; not measured | | Yes |

The ticks change no interval, so no failure is noticed later. The measured pair had the small HTTP client on both sides. The failure detector's heartbeats keep their own phase, because simultaneous work would inflate its round trips.

## Not built

| Design | Most that it can save | Why not |
|---|---|---|
| An append-only log in place of the files | 7 to 17 ms of a `full` delta in the prototype | File system calls are about 7% of this profile. The log needs an index, recovery, compaction and a migration. |
| gRPC in place of the gateway | About 0.8 ms a call, or a sixth of etcd's time | It needs an HTTP/2 client in each process. |
| ChaCha20 | 4 ms of a `full` delta: 4.1 GB/s against AES-256-GCM's 2.8 in OpenSSL 3.0 | AES reaches 10 GB/s in 3.6, and Python 3.11 cannot select a suite of TLS 1.3. |
| Full copies on the two checking nodes, also in one data centre | The working copies and the reads of shards | A third more disk. `redundancy = "full_copies"` does that already. |
| The [deferred pin](delta-round-trips.md) in one data centre | One transaction of six | Behind a round-robin balancer, each first payload would reach a node without its commitment. |

## The floor

A `full` delta passes about 33 MB through TLS, which takes 12 ms with this OpenSSL, and six transactions take etcd 25 to 30 ms unless they are batched. The rest is Python's handling of some 35 operations, each with cold caches.
A third of the cost for `small` needs fewer steps in the protocol, or a native server.

Three etcd members without clients use 0.05 to 0.07 cores at their heartbeat of 50 ms, and the core workers use 0.05. So 0.1 needs slower heartbeats, and with them a slower failover.
A site that polls also probes `/ready` twice a second. The simulator's sites share their probes, so its figures omit that load.

## Wrong guesses

- py-spy gave a quarter of the samples to socket writes and `ThreadPoolExecutor.submit`. They are where a thread is preempted, not where it computes. A sampler of CPU time gave `submit` 1%.
- We expected aiohttp's client to be most of an etcd call's cost in a worker.

## The sites

In py-spy's samples of 8 `full` sites with 4 steps, training and its commitment had 38%, the answers 23%, the copy of the best weights 12%, the payload 5% and the update's download and application 4%.
The answers have no function above 6%. The copy truncated its file, and so allocated 82 MB of pages in each round. Overwriting it takes 8 to 12 ms in place of 22 to 32. Only the few sites that keep that copy gain.

## Against release 0.4.0

Both ran at the same time. The rounds are three of `delta_cost.py small` with 48 sites.

| Release | Idle cores | API workers, ms a delta | etcd, ms a delta |
|---|---|---|---|
| 0.4.0 | 0.41 | 54 to 60 | 50 to 54 |
| With the kept changes | 0.25 | 65 to 69 | 43 to 49 |

So the API workers still cost more than in 0.4.0. They now also serve three polls of the pool log for each site, and the shards that the second region reads.
