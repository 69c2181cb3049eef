# The site's client

## Receiving a revision

Trainers idle until they hold the next revision, and in a benchmark 100 or more sites share 16 cores with the nodes. The
budget was 0.1 core-seconds for a site to download, apply and verify an 81 MB revision.

`python benchmarks/sites/site_transfer.py --directory /dev/shm [--tls]` alternates the options seven times. The figures are the
client's CPU milliseconds, median (range), with a 10.5 MB update. The 32-core host had a load average of 70 to 180 from
other work, which widens the ranges; two runs are shown.

| Option | Plain, run 1 | Plain, run 2 | TLS, run 1 | TLS, run 2 |
|---|---|---|---|---|
| Download all weights | 106 (77 to 137) | 113 (73 to 143) | 306 (225 to 415) | 412 (277 to 509) |
| Download the update; apply it into new buffers | 87 (59 to 289) | 167 (70 to 316) | 199 (120 to 461) | 120 (65 to 424) |
| Reuse a buffer; apply in place afterwards | 60 (46 to 79) | 69 (37 to 89) | 83 (78 to 105) | 80 (50 to 150) |
| Apply in place and hash while it arrives | 58 (43 to 75) | 66 (39 to 74) | 67 (48 to 104) | 103 (63 to 138) |
| Floor: only hash the weights | 23 | 26 | 22 | 26 |

Avoiding fresh memory removes the tail. The last two options are within noise of each other.

The product streams. `weights.bin` is a shared mapping that the update changes in place, in slices of 512
blocks (512 KiB of weights), each hashed while it is still in the cache. Slices of 64, 128, 256, 512, 1,024 and 4,096
blocks took 46, 40, 37, 36, 36 and 41 ms without the network, against 41 ms for two separate passes. The cache effect is
smaller than we expected. The larger gains of streaming are that no site needs an update buffer, and that on a slow link
the work ends with the last byte.

The price is that unverified bytes change the only copy. The file is never fsynced, and is hashed at start-up. A kill
during an update, or a corrupt update, therefore costs one full download and nothing else. Two alternating weight files
would avoid that download, but would double the memory of every simulated site. We did not build them.

## Sending a payload

The payload is written once, and sent as slices of a read-only mapping, so the only copy is the kernel's.

| Largest chunk | Plain, run 1 | Plain, run 2 | TLS, run 1 | TLS, run 2 |
|---|---|---|---|---|
| 64 KiB | 73 | 78 | 108 | 133 |
| 256 KiB | 50 | 62 | 99 | 94 |
| 1 MiB | 47 | 52 | 114 | 126 |
| 4 MiB | 48 | 56 | 105 | 160 |
| `sendfile` on a bare socket | 50 (15 to 58) | 55 (52 to 67) | | |

The limit is 1 MiB without TLS, and 256 KiB with it, where the whole chunk is encrypted into a second buffer. `sendfile`
took 15 ms against 38 ms in an earlier run at a lower load, and gained nothing in these two. It cannot serve TLS, which is
the default, uvloop does not offer it, and its best case saves about 23 ms for each delta, so it remains only in the
benchmark.

The first version always sent 4 MiB chunks. The stall detector sees progress only between chunks, so a link below
0.3 Mbit/s would have hit the 120 s idle limit with a healthy upload. Chunks now start at 64 KiB, double while each takes
under 50 ms, and shrink otherwise.

## Telling a failed node from a busy one

A saturated node may leave an upload without progress for 20 to 30 s, and a long poll is silent by design. A failover
discards up to 80 MB. Yet a site should leave a paused node within about 2 s.

| Option | Verdict |
|---|---|
| A timeout on each request | Not built: no value is both under 2 s and over 30 s. |
| After 0.5 s of silence, probe `/health` with a fixed timeout | Not built: a node that is cut off from its peers is healthy, and an election or the client's own congested link would make every site restart its upload at once. |
| Probe `/ready`, and leave only if another node is ready while this one is not | Chosen. |

The wait for the suspect's probe is 0.6 s, then another 0.6 s plus four times the other node's latency, so it stretches
when everything is slow. It doubles with each stall of one operation. A 503 is confirmed by a second probe 0.33 s later,
because nodes do not become ready at the same instant after an election; against the mock nodes, that raised the failover
from a cut-off node from 0.55 s to 0.9 s.

`python benchmarks/sites/site_failover.py`, on three real nodes, three runs each: 0.06 to 0.11 s after a kill and 1.56 to 1.63 s
after a pause, for the etcd leader and a follower alike. A `full` round of 8 sites at a load average of 170 on 32 cores had
no failed or abandoned request.

A site picks its node by its index on the roster. Picking by a hash of the key would need no roster, but with 50 sites on
3 nodes the standard deviation of a node's share is then 20% of the mean, and the fullest node sets the burst time.

## What went wrong

- **A busy loop on every empty reply.** aiohttp 3.14's `iter_chunks` does not end on the shared empty body of a 204. The
  mock tests had no 204; the transfer benchmark found it.
- **A rollback went unnoticed.** The first chain check compared hashes only at the head's number, so a pool that continued
  from an older revision looked like a lagging node until it caught up. A signed round that is later than the head's round
  but names an earlier revision is itself the proof, and needs no stored history.
- **Catching up could download obsolete data.** A site that returned with a pending submission first applied that old
  round's revision. It now asks for the head first.
- **The proxy's password appeared in an error message,** because aiohttp quotes the proxy URL. Credentials in URLs are now
  removed from network errors.
- **Unreachable nodes were silent.** The daemon retried for ever without a log line. It now names each node's error after
  5 s and then every minute.

## Crash testing

`tests/site/test_crash_recovery.py` kills `site run` at each fsync of a round in turn, and inside each kind of request,
against a mock coordinator that records every commitment and answer that it is ever sent. Killing at the n-th fsync, for
every n, covers new durable writes without anyone listing them.

Once, we also killed three daemons at random intervals of 2 to 9 s on a real three-node cluster: 121 kills, 95 of them with
a submission pending. Each site's delta was accepted in all 46 rounds, and no head moved backward.

That run exposed a bad local warning. It fired when the predicted weight was below a quarter of the full weight, which
happened 43 times in 47 rounds at one honest site that was never refused. It now fires on a local refusal, or above three
quarters of a validation limit.
