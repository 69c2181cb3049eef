# A transfer always advances

## Problem

On a fast link that closed each connection after 300 kB, a site sent 12.5 MB of a 1.9 MB submission without finishing, and its audits timed out. Behind a round-robin load balancer it sent 7.5 MB.
Of six uploads that were cut near 90%, three started again from 0 on another node. There were four causes:

1. aiohttp drops its buffer at a disconnect, on both sides, and the node's handler was cancelled with a stripe in memory.
2. An unfinished upload was one node's append-only file, which each resumed request hashed and replicated again from its start.
3. An answer's first request could not resume at all.
4. The client's backoff, stall timeouts and retry timeout grew with each cut, whatever the progress.

## Options

Only the last was built.

| Design | Why not |
|---|---|
| Each chunk is a durable blob, and a payload is a manifest | Ten or more times the files and fsyncs of a healthy upload, and a new shape for reports, backups and replay |
| Resume from the peers' partial pieces, which would cost no further byte | A compact payload is one stripe, and its parity needs the last data chunk. Smaller stripes are a new stored format. |
| Ask the previous node for its offset, and return to it | It fails behind a load balancer, and when the node dies. |
| Each resuming node first copies the start of the upload | Every cut moves bytes between nodes, and delays the site. |
| **Immutable segments, a mirror, and one assembly at the end** | |

A segment is a file that is named by its range and checksum. A node stores only the parts of a range that it lacks, so concurrent or repeated streams need no owner, token or displacement, and a hostile site
gets at most the blob's size, twice, on each node. The offset is the longest prefix that the nodes hold between them. The node that gets the last byte fetches the rest, and checks the commitment's hash before any piece is committed.
Segments count toward no receipt, and the slot's transactions did not change, so neither promise 1 nor the single draw depends on them. The checksums find damage; only the final hash finds forgery, and then every node discards the upload.

A resumption costs the site one request more, and the node one round trip to its peers. The assembly costs one more for the listing, and one for each 26 MiB or 26 segments. The healthy path has no new round trip.

For aiohttp's buffer we set its read limit to 1 byte. It then reads the socket only while its buffer is empty, and so meets the disconnect after the data. That needs [our TLS transport](library-transports.md).

## What each change gains

| Case | Before | After | By |
|---|---|---|---|
| Cuts after 300 kB, one node; MB for 1.9 | 12.5, unfinished | 2.02 | The read limit, a request's work outliving its connection, and the reset of the backoff; not measured apart |
| The same at 200 kB/s, round-robin on 3 nodes | 7.5 | 2.05 | Segments on all nodes |
| A capped download of 1 MB, cuts after 600 kB; MB | 2.36 | Below 1.2 | The client's read limit alone |
| 6 `full` sites at 3 Mbit/s, a node killed after 90% of the bytes; MB a delta of 5.82, one run | 7.17 | 5.88 | The mirror, then with 32 segments |
| Its `round_s` | 28.0 | 18.7 | |

## What it costs

All runs used 3 nodes with TLS on 3 cores of a machine whose load average was 40 to 180. Old and new alternated three times; a cell has the range without each run's first round.

| `coframe simulate`, `full`, 4 steps, burst | Old `round_s` | New | Old node core-seconds a round | New |
|---|---|---|---|---|
| 12 sites, final rule for mirrors | 2.36 to 3.18 | 2.63 to 2.89 | 7.0 to 8.5 | 7.4 to 8.1 |
| The same, two earlier sets under more load, with the first rule | 2.97 to 3.64 | 3.17 to 3.85, and one of 5.55 | 9.1 to 10.2 | 9.3 to 11.1 |
| 6 sites, `exact` | 3.7, 5.3, 6.1 | 4.5, 4.9, 10.5 | 9.6, 12.1, 12.6 | 12.1, 12.4, 17.2 |
| 12 sites at 10 Mbit/s, with 32 segments | 6.8, 7.5, 7.6 | 6.9, 7.6, 7.7 | 10.9, 13.1, 13.6 | 13.1, 15.3, 15.8 |

`benchmarks/rounds/upload_path.py` gave 86 to 108 ms a delta before, and 83 to 106 after. So a prompt compact upload costs the same. An `exact` one pays for [the deleted bypass](library-transports.md); we did not find the cause of its one round of 10.5 s.

**A slow upload costs more.** In `benchmarks/storage/blob_store.py`, 3.9 MB at 10 Mbit/s took the nodes 43 to 50 ms before, 97 to 129 ms with 32 segments, and 70 to 96 ms with 16, which we kept. Eight would lose over a tenth with a node.

Without the evaluation's read, a node's peak RSS was 130 MB with three mirrored uploads of 24 MB, and 135 MB with three of 190 MB. With 30 and 120 slow uploads under permits it was 158 and 276 MB, against 157 and 220 before.
So memory does not depend on the size, but still grows with the uploads in progress.

The mirror is the first peer to answer a ping. In a region of two nodes it adds no byte between regions. A node that is alone in its region sends each byte of a slow upload across once more, beside the shards. That is by reading; regions were not run.

The source gained 841 lines and lost 651.

## Wrong guesses

- We first mirrored every upload after 1 s, in segments of at most 1 MiB. A saturated node reads slowly by itself, so a burst of 80 MB payloads took 4.5 to 6.2 s instead of 2.0 to 2.8. Now a sender must be 1 s behind 50 MB/s.
  The price is that a faster upload is repeated whole if its node dies before it pauses or breaks: at most 5 s for 190 MB.
- A site that reconnects within milliseconds asks for the offset before the node has stored the last bytes, and sends them twice. The client now waits 17 to 33 ms after a broken upload.
- Deleting an ended round's uploads used to fail a trickling answer as a side effect. Independent files do not, which an existing test showed. The request now checks the round.
- We took the client's read limit to be enough for downloads. Under load, a capped download of 1 MB over TLS still took 1.37 to 1.45 MB. The client uses the event loop's TLS, which reads 256 kB ahead of
  a paused aiohttp and so meets the disconnect early. `tests/client/test_broken_downloads.py` lost bytes in 5 of its 12 cases with TLS, up to 419 kB of 1.5 MB, and with uvloop also without a cap.
  Now the TLS buffer has the limit of 1 byte too, and a capped download pauses the transport while it waits. No case loses a byte. Our own TLS transport would have needed private methods of aiohttp's connector.

## Not built

- The mirror's holder could compute its shard from the mirror. And a mirror in the region that checks the delta would be the copy that the check needs, and would survive a region's loss.
- Downloads resume by `Range` under one running hash. A wrong byte costs the whole download, and a node reads a whole submission for each request. Both need manifests of chunk hashes.
- The commitment and the payload are still two requests.
