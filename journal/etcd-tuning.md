# Tuning etcd: failover time, CPU and size

All figures come from `benchmarks/storage/metadata_cluster.py`, with etcd 3.4.23 and three nodes on one 32-core machine. Other work kept
its load average between 40 and 130, so variants ran side by side, and absolute times are pessimistic.

## Failover

A follower forwards a write to the leader. If the leader has failed, etcd reports nothing for 5 s plus two election timeouts. So
the client sends the write again while the first attempt is still pending. Pause in a follower's writes, median and range of 10:

| Election timeout | Resend after | Leader killed | Leader paused |
|---|---|---|---|
| 1,000 ms (etcd's default) | 1 s | 1.62 s (1.10 to 2.15) | 2.05 s (1.05 to 2.09) |
| 750 ms | 1 s | 1.15 s (1.06 to 2.10) | 1.07 s (1.04 to 2.06) |
| 1,000 ms | 0.4 s | 1.35 s (1.18 to 2.11) | 1.49 s (1.13 to 1.72) |
| 750 ms | 0.4 s | 1.29 s (0.86 to 1.70) | 1.26 s (0.84 to 1.28) |
| 400 ms | 0.4 s | 0.65 s (0.46 to 0.97) | 0.75 s (0.44 to 0.87) |
| **500 ms**, in a later run | **0.3 s** | 0.78 s (0.65 to 1.02) | 0.65 s (0.58 to 0.95) |

The first version stopped resending at four pending attempts. Any election longer than 1.2 s then cost the whole operation
timeout: 5.16 s in the median at 1,000 ms. It now replaces the newest attempt and keeps the oldest, which a slow disk needs.

Elections without a fault, with 16 writers of fsynced 80 MB files and 8 busy loops on the clusters' 4 cores:

| Run | 250 ms | 400 ms | 500 ms | 750 ms | 1,000 ms |
|---|---|---|---|---|---|
| 75 s, load average 90 | 1 | 0 | | 0 | 0 |
| 90 s, load average 130 | 5 | | 1 | | 0 |

750 ms came first. With it, a paused leader at peak traffic stopped receipts for 3.09 s in the simulator, against a target of 3 s.
500 ms gains about half a second, and is not free of spurious elections: in the second run, its longest pause was 2.6 s against
1.3 s at 1,000 ms. A spurious election costs time only.

### Resending large writes

With 8 test workers on 4 busy cores, two tests that write 2 MB and 4 MB values timed out, one of them after 90 s of retries. The
client resent each write every 0.3 s. etcd decodes every copy and replicates those that arrive whole, so the copies took the CPU
that the first attempt needed. A resend interval that grows with the elapsed time was not enough. The interval now also grows by
1 s for each MB of the request, up to 2.5 s; a slot's write waits a few milliseconds longer.

Three 2 MB writes and reads, with three members and 8 busy loops on one core, alternated three times:

| Interval | Time | Raft entries |
|---|---|---|
| 0.3 s, growing with the elapsed time | over 40 s, 19.5 s, 19.8 s | 10, 8, 6 |
| Also growing with the size | 6.9 s, 5.2 s, 4.3 s | 4, 4, 4 |

That run had no upper bound, so the interval was 3.0 s instead of 2.8 s. Without the bound, a 4 MB write would reach the operation
timeout before its first resend.

## CPU

Over TLS, the JSON gateway decrypts a request, encrypts it again, and passes it to its own gRPC server through Go's generic
HTTP/2 handler. Without TLS it uses the native gRPC server. A Unix socket that only the owner can open needs no TLS, and also takes
etcd's API off the network. Medians of 3; etcd's figures cover all three members:

| Client connection | Go threads | etcd, each write | Client, each write | Writes/s | etcd, idle |
|---|---|---|---|---|---|
| Loopback, mutual TLS | 32 | 4.89 ms | 1.33 ms | 739 | 0.37 cores |
| Loopback, mutual TLS | 2 | 3.36 ms | 1.17 ms | 793 | 0.33 |
| Unix socket | 32 | 3.03 ms | 0.59 ms | 1,446 | 0.32 |
| **Unix socket** | **2** | 2.07 ms | 0.53 ms | 1,726 | 0.28 |
| Unix socket | 1 | 1.73 ms | 0.62 ms | 1,238 | 0.22 |
| Unix socket, `GOGC=400` | 2 | 2.21 ms | 0.55 ms | 1,749 | 0.27 |

`GOGC=400` gained nothing and doubled the memory. The guess that heartbeats cause the idle load was wrong: 125 ms instead of 50 ms
saved under a tenth. The workers' periodic reads are the likely cause. etcd does not remove the socket that a crash leaves behind,
so the supervisor does.

## Size

etcd compacts every 10 s and snapshots every 5,000 entries. Over 200 rounds of 100 sites, back to back at about 1,100 writes a
second, the database followed the write rate: 50 MB at round 100, and 56 MB at rounds 175 and 200. The member's RSS stayed between
182 and 195 MB from round 100 on. Once idle, 0.5 MB was in use. Free pages are reused, so defragmentation is needed only after a
burst: it runs when more than 32 MB and more than half of the file are free.

## Start

A restart of all nodes took either 4 s or about 10 s. The logs showed 6.3 s between the last node's decision to rejoin and its first
read, which matches etcd's request timeout. A new member announces itself through Raft and serves once it has applied that entry;
if the entry reaches it inside a snapshot, it waits for the timeout. The supervisor now restarts a promoted member that is not
serving after 1 s. Six restarts then took 3.5 to 6.2 s.

A first start takes 2.3 to 2.8 s for 1 to 3 nodes, of which etcd needs 0.4 s. The rest is Python importing the supervisor and
then the workers. Without compiled bytecode, the supervisor's import alone took 2.7 s instead of 1.4 s. Forking the workers from
the supervisor would save one round of imports; it was not built.

## Restart times of release 0.2.0

On one busy machine, a restarted node was ready within 3.9 s, and three killed nodes with a year of rounds within 35 s
(`benchmarks/storage/metadata_cluster.py failover` and `recovery --record-count 70000`).
