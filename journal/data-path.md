# The blob data path

## Problem

A burst of 100 x 80 MB on 3 nodes should run near the disk's limit, and leave most of a core-second per delta to the audit.

## What each step costs

CPU milliseconds for 80 MB, from `benchmarks/storage/blob_primitives.py` on an idle 8-core EPYC virtual machine:

| Step | ms | Use |
|---|---|---|
| Buffered write to new pages | 320 (239 to 343) | Avoided |
| Buffered write over cached pages | 5 | Working copies, in recycled files |
| Direct write | 7 | Pieces, and working copies beyond the pool |
| Cached read / direct read / buffered read from disk | 8 / 5 / 24 | The first two |
| BLAKE3 / XXH3, in the cache | 16 / 1 | Blobs / chunks |
| Receive with aiohttp | 28; with TLS 138 | Small bodies |
| Receive with a `BufferedProtocol` into an aligned buffer | 18; with TLS 113 | The peer port, and large bodies |
| Receive with `recv_into` in a thread | 19; with TLS 100 | Not used |

The hypervisor takes freed pages back within seconds, so touching new memory costs more than all other steps together. Hence
recycled buffers, recycled files and direct I/O. Threads receive no more cheaply than the protocol class without TLS, and would
need their own timeouts and cancellation. On the same kind of machine at a load average of 60, the receive figures were 1.4 to
3.6 times higher.

## Changes, in order

`benchmarks/storage/blob_store.py run --upload-count 36 --worker-count 2`: 3 nodes on one 8-core machine, no TLS, the third round of
three alternating runs. It covers receive, hash, replicate, write and read-back on all nodes.

| Change | Core-seconds an upload, before | After | Other effect |
|---|---|---|---|
| One thread hand-off for each 3 MiB stripe instead of each 1 MiB, replication from that buffer, no second checksum on the local chunk | 0.44, 0.40, 0.39 | 0.40, 0.39, 0.35 | 135 MB more RSS a node |
| Small buffers share huge pages; smaller budgets; one write for header and body; no preallocation | 0.34, 0.39, 0.38 | 0.40, 0.36, 0.38 | 90 MB less RSS; no CPU gain |
| aiohttp's `iter_chunks` instead of `iter_any`, which joins buffers | 0.40, 0.36, 0.38 | 0.34, 0.38, 0.37 | Within the noise |

The parts of the first two rows were not timed separately. With TLS the path costs 0.64 to 0.70.

Larger batches had a side effect that a test caught: a stalled upload kept up to 3 MiB in memory, beyond the offset from which a
new stream could resume. A batch is now written after a quarter of a second without progress.

## The stall at 100 uploads

Whole rounds of 100 x 80 MB stalled for about 10 s with idle cores, while 4.6 GB of pages were dirty. The guess was that fsyncs
waited in the ext4 journal behind the working copies. That was wrong: with direct I/O for everything and no dirty pages, the
stall grew. The virtual disk falls from about 2.5 GB/s to 0.3 to 0.5 GB/s after some 10 GB in a few seconds. Only the bytes
written matter, so working copies must stay off the disk, and so few of them may exist at a time.

`benchmarks/rounds/close_round.py burst --sites 100 --tls off` on 16 virtual CPUs, second round, one run each:

| Working copies | Admission | `round_s` | `upload_s` | `ack_p99_s` |
|---|---|---|---|---|
| Page cache, unbounded | None | 22 to 25 | 20 | 15.7 |
| Direct I/O only | Two fast uploads a worker | 33.5 | 27.4 | 24.0 |
| 1 GiB pool a node, then direct I/O | None | 22.7 | 16.4 | 9.1 |
| 1 GiB pool a node, then direct I/O | Two fast uploads a worker | 15.2 | 10.9 | 2.1 |

The disk's short-probe rate was 1.8, 1.7 and 3.0 GB/s in the last three runs, so part of the last gain may be the disk's. That run
still read 1.3 GB of working copies back from the disk, so the pool is now 2 GiB. A memory-backed directory was rejected: a killed node
would leak it, and it would hide gigabytes from RSS.

## The interpreter was the limit

A system-wide `perf` profile of a 48-site burst showed 7 of 16 CPUs idle for the first 4 s, while each of the six API workers used
little more than one. Of their 43 core-seconds, 14 were in the interpreter, 4 in waking threads and 3 in `memmove`. Hashing, coding and the
kernel's copies together took 8. Each delta passed through aiohttp's parser and four generators in some 330 pieces, and each 3 MiB
stripe took five thread hand-offs. No delta was evaluated before 4 s, because all uploads ended together.

| Change | Reason |
|---|---|
| A body of 16 MiB or more goes from the socket straight into the stripe's buffer (`node/api/bodies.py`) | Two copies fewer, and one call for each read. The connection then closes, because aiohttp's parser has lost its position. |
| Stripes of 6 MiB | Half the hand-offs and frames. |
| An upload keeps its slot until replication has room for its next stripe, and a worker has one slot | Uploads end one after another, so evaluation starts after 0.8 s. |
| Two bulk writes in flight a process | Up to 270 MB had been queued in the device, ahead of the 21 fsyncs in series between a payload's last byte and its verdict. |
| Answers use the same path as payloads | They are hashed once, and their memory is within the same budget. |
| A working copy is read back under XXH3 instead of BLAKE3 | 38 ms a delta in the profile. |

`benchmarks/rounds/close_round.py burst --sites 50 --tls off` on 16 virtual CPUs with AVX2, second round, the six versions in turn, without replay:

| Version | `burst_s` | API workers, core-seconds a delta | Core workers | Largest API worker, MB |
|---|---|---|---|---|
| `20b5457`, before | 6.63, 6.99, 7.14 | 0.51, 0.51, 0.48 | 0.65, 0.73, 0.63 | 294 to 305 |
| `b808ac7`: the first five rows, with two slots | 5.67, 5.62, 5.69 | 0.36, 0.31, 0.32 | 0.65, 0.64, 0.60 | 278 to 283 |
| `6f03aba`: the kernels of `inference-speed.md` | 5.76, 5.13, 6.23 | 0.35, 0.33, 0.31 | 0.58, 0.59, 0.53 | 283 to 297 |
| `55c384c`: one slot, XXH3, threads for the last deltas and publication | 4.73, 5.27, 4.80 | 0.34, 0.33, 0.30 | 0.56, 0.58, 0.54 | 216 to 228 |
| The same with two slots | 5.04, 5.23, 5.40 | 0.33, 0.36, 0.33 | 0.56, 0.53, 0.59 | 260 to 276 |
| The same with 3 MiB stripes | 5.61, 5.11, 5.81 | 0.40, 0.40, 0.41 | 0.56, 0.55, 0.55 | 159 to 173 |

So the stripe size alone saves 0.08 core-seconds a delta and costs 55 MB a worker, and the single slot saves about 0.3 s and 50 MB. XXH3's
gain is within the noise of the core workers' column. Single runs, each beside a run without the change:

| Tried | `burst_s` | Other effect |
|---|---|---|
| 12 MiB stripes | 6.7, against 5.5 and 5.8 | 0.03 core-seconds less, 110 MB more a worker, `ack_p99_s` 1.3 |
| 1 or 16 bulk writes in flight instead of 2 | 5.5 and 5.5, against 5.5 and 5.8 | On this disk, only the median exchange changed: 0.14, 0.17 and 0.21 s with 1, 2 and 16 |
| 3 API workers a node instead of 2 | 5.1, against 5.7 and 5.4 | 0.2 GB more a node |
| 3 evaluations of 2 threads instead of 4 of 1 | 5.7 and 5.4, against 5.1 | 0.09 core-seconds more, and no less memory |

The limit on bulk writes gained less than we expected, and stayed because it bounds the queue on a slower disk. One slot would limit a
worker to one sender's rate, so a sender that has not filled its stripe after 20 ms passes the slot on.

Not built: evaluating the gates while the audit's exchanges run. It would fill at most the first 0.8 s of a burst, and with 500 steps
the answers take seconds, so the payload would have to be read twice.

## Memory with TLS

With 200 sites and TLS on a saturated disk, an API worker reached 508 MB and a node 2.4 GB. `mallinfo2` and the buffer pool's counts showed
the causes. One cold round each, on a loaded machine:

| Change | Sites | Largest API worker, MB | Core worker, MB |
|---|---|---|---|
| Before | 90 | 381 | 1,031 |
| Peer frames enter the TLS transport in 256 kB parts, and large answers count against the stripes in flight | 72 | 337 | 991 |
| `MALLOC_ARENA_MAX=1` as well | 72 | 298 | 891 |

One arena had gained nothing earlier (`round-benchmarks.md`), before evaluation and publication used short-lived threads. All downloads
of the newest update now share one buffer, where each had held 1 MiB of its own.

## Many slow uploads

Peak RSS of a node's 3 workers, with TLS, for uploads of 7 or 8 MB that run at the same time (`blob_store.py run`):

| Uploads on the node | Senders | MB |
|---|---|---|
| 100 | 0.4 MB/s | 437 |
| 333 (1,000 on 3 nodes) | 0.3 MB/s | 897 |
| 1,000 | 0.4 MB/s, which saturates the node | 1,797 and 2,085 |
| 100 / 500 | Unlimited | 597 / 1,126 |

The store's own buffers have fixed limits, but a TLS connection under backpressure still costs about 1.3 MB, which appears to be
aiohttp's and uvloop's buffers. Two attempts gained nothing at 500 uploads (1,000 MB before): lower read limits for both libraries
(1,128 MB), and a limit on concurrent appends (1,126 MB), which stayed as a bound.

Slow senders at first took receive slots too, for 40 ms a stripe each. Exempting them shortened the run with 1,000 uploads from
41 to 33 s; the senders alone need 20 s.

## Connections between machines

On 7 machines, 160 uploads took 17.8 and 19.1 s, against 9.5 s from the links' average rate. About a tenth of the packets were
retransmitted, over some 900 connections a node, one for each request in flight.

| Tried | Seconds |
|---|---|
| CUBIC instead of BBR | 18.1 |
| 24 stripes in flight a worker instead of 8 | Over 19, and with CUBIC a healthy peer was suspected |
| Pipelining on 2 connections for each peer and worker | 16.8 |
| Pipelining with 16 or 32 stripes in flight | Over 18 |

The real cause was the estimate. Plain TCP with the same volumes takes as long as the store (`erasure-coding.md`), because the
slowest machine decides. Pipelining stayed, because it needs a quarter of the connections and TLS handshakes.

## Failure detection

A timeout on each request cannot tell a paused peer from a busy one: under load a commit can take seconds. So a peer is dead
only after 1 s in which it neither answers anything, pings included, nor sends a request. Requests were added as a sign of life
after a machine with 45% steal was suspected 16 times in one round; each suspicion re-encodes that worker's uploads. The limit was
1.5 s at first, and a paused node then stopped receipts for 2.6 to 3.3 s, because the first degraded write ends 1.7 s after the detection.

The same machine finished its own queue of uploads after 131 s, and the other four theirs after 68 to 84 s. That led to shedding
(`shedding.py`).

## The store alone, as of 0.2.0

`benchmarks/storage/blob_store.py` times the store alone: receive, hash, replicate, fsync and read back. These figures are for 80 MB
uploads on 8-core AMD EPYC virtual machines.

| Figure | Value | Command |
|---|---|---|
| Core-seconds an upload, over 3 nodes | 0.32 to 0.36; with TLS 0.64 to 0.70 | `run DIRECTORY --upload-count 36 --worker-count 2 [--tls]` |
| Intake of 3 separate machines, TLS | 491 MB/s; plain TCP moves the same bytes at 459 | `serve`, `load` and `measure-links` |
| Intake of 7 separate machines, TLS | 766 MB/s; plain TCP, 733 | The same |
