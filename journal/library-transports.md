# The bypass of aiohttp's parser goes, and our TLS transport stays

Both replace a library's code for speed or memory, and a design review proposed to delete both unless a real loss is measured. All runs were on 3 cores of a machine with a load average of 50 to 180.

## The bypass

It swapped aiohttp's protocol in the middle of a body of 16 MiB or more, pinned aiohttp below 3.15, and closed the connection after each such body.
`benchmarks/storage/blob_store.py run --upload-count 12 --worker-count 1 --tls`, 80 MB each, rounds 2 and 3 of two alternated runs:

| Version | Core-seconds an upload | `burst_s` |
|---|---|---|
| With the bypass | 0.41 to 0.45 | 2.2 to 2.6 |
| The same code without it | 0.47 to 0.49 | 2.6 to 2.9 |
| [Segments](resumable-transfers.md), without it | 0.47 to 0.53 | 2.4 to 2.9 |

So it saved 0.7 ms for each MB, an eighth of the blob store's work on an `exact` payload, and nothing on a compact one, which is below 16 MiB. In whole `exact` rounds the difference was within the noise.
A new connection costs three round trips, which is more than that between regions. It is deleted, with the pin: `node/api/bodies.py` went from 149 lines to 60.

## The TLS transport

[The patch](../experiments/library_tls.patch) returns all four ports to uvloop's TLS.

| Measure | Ours | uvloop's |
|---|---|---|
| Bytes that a late handler reads, of 1,000 or 40,000 that preceded a close or a reset (`tests/node/test_request_bodies.py`) | All, in 4 of 4 cases | The test fails in 4 of 4 |
| MB uploaded for a 1.9 MB submission, on a link that closes after each 300 kB | 2.0 | 3.0 and 4.7 |
| Peak RSS of 3 nodes with 200 `small` sites, MB; one run | 1,736 | 2,063 |
| The same with 12 `full` sites; three runs | 2,392 to 2,515 | 2,540 to 2,557 |
| Their `round_s`, rounds 2 and 3 | 3.3 to 3.9 | 3.2 to 3.6 |
| Their node core-seconds a round | 9.9 to 11.1 | 9.6 to 10.4 |

We expected only [the known cost in memory](node-memory.md), of 1.6 MB for each site here. The first row decided. uvloop keeps reading the socket while the application has paused, and drops what it holds when the connection ends.
Ours reads the socket only once the application has taken everything, which is what "a transfer always advances" needs. Its 317 lines stay.
