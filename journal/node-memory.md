# A node's memory

A node with 8 cores peaked at 2.8 to 3.0 GB with 400 `full` sites, against a target of 1.5 GB, and at 3.9 GB with 4,000. The figure is the
RSS summed over its processes, etcd included.

## Where it went

Five nodes ran on one loaded machine with TLS. Node 0 had 8 cores under `taskset` and a host address of its own, so that it sized itself as on a
separate machine, and it took 60% of 48 `full` sites. We read `smaps` at each process's peak, and `mallinfo2`, the buffer pool and `tracemalloc` inside it.

| Process | Before, MB | Of which | After, MB |
|---|---|---|---|
| Core worker | 876 | Imports 88. Base weights, partial sum and new weights, 82 each. Assets 42. Eight evaluations, each with 21 of decoded codes, 7 of blobs and up to 32 in its network. | 700 to 750 |
| 3 audit processes | 182 each | The base weights again, 82 | None: the verifier is now native |
| 3 API workers | 167 to 220 each | Imports 85, buffers 52 to 85, TLS 10 to 25 | 130 to 160 |
| Supervisor, maintenance | 79, 78 | Imports | 68, 66 to 77 |
| etcd | 73 | | 56 to 65 |
| **Node** | **2,222** | | **1,363 to 1,393** |

With 1,000 `small` sites on 3 nodes, whose payloads need hardly any buffers, each API worker reached 270 to 310 MB, and 150 to 180 of them were in
the C heap. So the connections were what grew with the sites.

## Changes

Each row is one run before and one after.

| Change | Gain by itself | Cost |
|---|---|---|
| One first-fit arena for buffers of all sizes, instead of a list for each size | Core worker 876 to 802 MB: publication reuses the evaluations' memory | The arena's peak is up to 6% above that of its live buffers |
| Our own TLS transport (below) | API workers 200 to 173 MB; with 1,000 `small` sites, 290 to 180 MB | About 10% more CPU time for a sent byte |
| No NumPy in the blob store | 11 MB each in the supervisor and in maintenance | |
| A network gives its packed weights and scratch back when it is unloaded | Core worker 782 to 699 MB. Ten idle networks had held their own copies. | |
| Scratch and inputs have the size of the batch, not of the largest batch | Core worker 845 to 747 MB, with 80% of the sites on the node | 0.1 ms for a `small` validation; nothing measurable on `full` |
| etcd takes a snapshot every 1,000 entries instead of 5,000 | 177 to 150 MB, the peak of ten bursts of 400 slots | None measurable |
| `GOGC=50` for etcd | 150 to 123 MB | None measurable: 11.5 to 22.0 ms a delta against 12.1 to 22.5 |
| A process caches 2 decoded reports instead of 4, and reads weights for a site in chunks of 128 kB | Not measured | |

## TLS

uvloop allocates a receive buffer of 256 kB for each connection, passes all written data through a memory BIO, and lets 512 kB queue there. A BIO never
shrinks. `storage/tls.py` shares the receive buffers, feeds OpenSSL one record at a time, and encrypts only what the socket takes. Allocated bytes for each
of 200 connections to an aiohttp server:

| The connection | uvloop, kB | Ours, kB |
|---|---|---|
| Is idle after a small request | 285 | 23 |
| Is idle after 6 MB each way | 1,002 | 85 |
| Has a download that the client does not read | 1,697 | 180 |

The last figure was 348 kB with a fixed 16 records in each send. A send now shrinks once more than 32 sockets are full, to 2 records at 256. The node
used to close a connection after each large body once a worker had 128 members; that is removed, and with it up to four handshakes a site and round.

For 500 MB on the loopback interface, the server's median CPU time of five alternated runs was 0.66 s against uvloop's 0.69 to receive for aiohttp, 0.58 against 0.59 to
receive into a buffer, and 0.66 against 0.55 to send.

A review found that TLS 1.2 defeats these bounds. OpenSSL answers each request for a renegotiation with an alert, so 10 MB of them from an anonymous client queued 72 MB
and took 10 CPU-seconds. Sites have always required TLS 1.3, and now the nodes do. The tests of storage, kernels and rounds also passed with every buffer overwritten at its allocation and release.

## What still grows

A connection holds 23 to 180 kB, and each worker keeps the members and the last two reports. The core worker keeps every slot, and etcd's log has more
transactions in each entry under load. `small` sites with 4 steps on 3 nodes, on one machine at a load of 50 to 90, alternated, without replay. In a paced run
16 sites start in each second.

| Run | Sites | Node core-seconds a site | Upload, MB | Download, kB | Stored, MB | Largest node, GB |
|---|---|---|---|---|---|---|
| Burst at b4ee3e1, with audit processes | 400 | 0.254 | 1.527 | 74.4 | 2.37 | 1.08 |
| | 4,000 | 0.247 | 1.536 | 74.9 | 2.51 | 1.64 |
| Paced at f39958e | 400 | 0.236, 0.211, 0.257 | 1.716 | 74.3 to 75.1 | 2.58 | 0.77, 0.77, 0.75 |
| | 4,000 | 0.259, 0.248, 0.244 | 1.716 | 74.8 to 74.9 | 2.58 | 1.19, 1.18, 1.09 |

The pairs' ratios are 0.97, and 1.10, 1.17 and 0.95. Maintenance costs 7 to 9 ms a site instead of 2, probably because only the long runs reach the scrubber's first pass.
Publication took 1.8 to 2.1 s instead of 0.3 to 0.4, and 8 s in the burst, where two nodes had found the third slow. We ran the burst only once, because its
simulated sites held 40 GB: each keeps its prover's state from the first answer to the last.

Over 14 rounds of 24 `full` sites, a node's peak rose from 1.16 GB in the first round to 1.32 GB. Of that, 100 MB was the core worker, in steps of about 40 MB,
probably whenever more evaluations overlapped than before. Eight at once are its bound. The API workers grew by 5 MB over the last ten rounds.

It is no leak. In 39 rounds of 24 `full` sites on 3 nodes, with 8 evaluator threads, an archive and retention, we sampled node 0 every 5 s. From round 7 to round 39,
the core worker went from 668 to 670 MiB, the two API workers from 264 to 270 and maintenance from 152 to 161. Open files stayed constant. etcd rose from 48 to
68 MiB and had not levelled off; its log in memory is bounded by a count of entries.

## Not built

- **A socket BIO** needs no copy, but Python then makes one system call for each record that it sends, and two for each that it receives.
- **A fixed `MALLOC_MMAP_THRESHOLD_`** would keep uvloop's untouched receive buffers out of the RSS, but map every chunk of a body anew.
- **Maintenance inside another worker** would save 60 MB. Its listings would then delay that worker's heartbeats or pings.
- **Decoding the assets in every round** would save 38 MB, and keeping structlog from importing `rich` 3 MB a process.
- **Forking the workers** shares pages, but the figure counts them in every process.
- `-X no_debug_ranges` saved 0.4 MB a process.

## Wrong guesses

We suspected the Gram matrix of the sketches, but it is computed in blocks of 128 rows. When the core worker's arena reached 540 MB we suspected fragmentation. A log of
its allocations showed 519 MB in use: at the start of a burst all eight evaluations are in the predictor at once, each with 19 MB of packed weights.
