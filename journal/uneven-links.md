# Uneven links and arrivals

## Problem

With links from 10 to 1,000 Mbit/s, `overhead_s` must be within 1.25 times what the sites' own links and audit answers
allow, and `ack_p99_s` at most 1 s below saturation. Both are also reported with the leader killed at peak traffic. The
workloads are `uneven` and `uneven-leader-killed`: 50 `full` sites, 3 nodes, TLS, second round.

## The floor

A 10 Mbit/s site is saved last, and then needs 3.6 s for its 4.5 MB third answer. The download of the update takes another
3.6 s at the 95th percentile. `benchmarks/rounds/link_floor.py` adds these from the history, with the sites' own computation.

Its first version was no lower bound. An idle simulated link passes 50 ms of bytes at once, and an ideal coordinator waits
neither for the reply to the last answer nor for a request to download. The correction lowered the floor from 7.60 to 7.69 s
to 7.37 to 7.45 s. The receipts' times and the sites' computation are still taken as measured, so a busy machine raises the
floor by a few hundredths of a second.

That leaves 1.85 s for the coordinator. It uses about 1 s: 0.55 s to publish, and the rest for the last audit and the download.

## Results

Every run accepted all 50 deltas. On 8 cores the three nodes and the 50 sites share one machine, and replay matched in
every run. On 16 vCPUs, two runs shared a 32-vCPU host and its disk, and replay ran (and matched) only in the third.

| Machine, commit | Leader | `overhead_s` | Ratio to the floor | `publish_s` | `ack_p99_s` |
|---|---|---|---|---|---|
| 8 cores, near `baseline` | up | 8.75, 8.44 | 1.18, 1.13 | 0.89, 0.64 | 0.64, 0.84 |
| | killed | 8.89, 9.27, 9.23 | 1.19, 1.25, 1.25 | 1.04, 1.10, 1.36 | 1.59, 30.06, 2.06 |
| 8 cores, `8870c9a` | up | 8.48, 9.28, 9.03 | 1.16, 1.26, 1.23 | 0.87, 1.42, 1.27 | 0.19, 0.42, 0.24 |
| | killed | 8.80, 9.53, 8.75 | 1.18, 1.28, 1.17 | 0.99, 1.53, 0.92 | 9.98, 8.93, 8.76 |
| 16 vCPUs, `8870c9a` | up | 9.10, 9.20, 9.04 | 1.22, 1.24, 1.22 | 1.12, 1.11, 0.98 | 0.53, 0.66, 1.14 |
| | killed | 8.50, 8.98, 8.67 | 1.16, 1.21, 1.17 | 0.65, 0.96, 0.70 | 1.22, 1.26, 1.50 |
| 8 cores, after `26680ed` | up | 8.30, 8.47, 8.18 | 1.13, 1.13, 1.12 | 0.56, 0.53, 0.47 | 0.35, 0.37, 0.57 |
| | killed | 8.22, 8.48, 8.31 | 1.13, 1.15, 1.14 | 0.55, 0.66, 0.54 | 10.32, 1.55, 9.00 |

Before `26680ed`, all nodes published at once in about half of the rounds, which probably explains why `publish_s` halved. In
the cold first rounds of the last six runs, `overhead_s` was 8.4 to 8.9 s and `ack_p99_s` 0.67 to 1.75 s.

A third run near `baseline` with the leader up had not finished when the results were collected. Of 50 sites, the 99th
percentile is the slowest one.

After the receive path was rewritten (`d6444bf`), three simultaneous runs on one disk had an `ack_p99_s` of 1.5 to 2.3 s, which looked like a
regression. With the peaks of two runs 35 s apart, it was 0.62 and 0.71 s, against 0.73 and 0.86 s for `20b5457` on the same machine.

## A kill misses the 1 s for a receipt

- **1.2 to 2.3 s:** uploads that end just after the kill. With one node down, the code falls back to full copies, so every
  upload in progress is replicated again from its first byte. The killed node may also have led etcd.
- **9 to 30 s:** a site had passed its last byte to the killed node and had no receipt yet. It must send the whole delta to
  another node, so the figure is that site's upload time. It happened in 6 of the 12 runs with a kill.

The two other nodes hold enough shards to rebuild nearly all of such an upload. Resuming from them would remove the second
case, and save every interrupted site its prefix. It was not built: it changes the storage protocol, and neither case affects
`overhead_s`, which starts at the last receipt.

## Sites left healthy nodes

In a burst of 400 `full` sites on 5 machines, sites abandoned 153 healthy uploads and sent 1.4 GB twice. On a saturated link
the readiness probe, with its new TLS connection, took longer than the 1.2 s allowed. An unanswered probe now gets as much
more time as the upload has taken, up to 3 s, and is no failure while another upload of the same process progresses on that
node. A refused connection or a 503 reply fails over as quickly as before. The cost is up to 3 s more for an upload to a paused
node. Tests cover both rules; their own gain in that burst was not measured here.
