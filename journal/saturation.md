# Saturated disks and links

## Problem

A saturated disk or link should slow a burst to its own rate, and no more. Instead, receipts stalled for 23 to 31 s when the disk
slowed, and on 1 Gbit/s links with BBR a burst did not finish. In both cases sites sent many bytes twice.

All runs here are one burst of `full` deltas on virtual machines, with no replay. The three nodes of a disk run share one 8-core
machine and its disk with 60 sites, without TLS. "Before" is `20b5457`.

## A slow disk looked like a partition

With the disk capped at 300 MiB/s, the kernel wrote back 1.0 to 1.2 GB of dirty working copies about every 10 s. Each time, etcd's
`fdatasync` returned only when `Writeback` in `/proc/meminfo` had reached zero, 3 to 4 s later, and no read succeeded meanwhile.

After 2.5 s a node reported that it was not ready, and after 4 s it refused request bodies. The nodes recovered at different moments, so a
site often saw another node ready before its own, and started again there from the first byte. The repeated bytes made more dirty
pages, and the uneven counts of uploads then triggered `node_busy`.

These guesses were wrong: etcd held no election, no peer request timed out, and the stored bytes stayed at 129 MB a delta, so
nothing was encoded again as full copies.

| Option | Verdict |
|---|---|
| A longer contact timeout | Not built: a node that is cut off would hold its sites for as long. |
| The site ignores a 503 during an upload | Not built: the nodes would still refuse long polls, and adopt each other's deltas. |
| Pace the writeback | Not built: any other writer on the disk can stall etcd in the same way. |
| While its read is pending, a node pings its peers, and stays ready for up to 20 s if a majority answers | Chosen. A ping needs no disk. |

An etcd call now also waits 20 s for a silent member, and still 5 s for one that returns errors. A stall still counts as an outage for
the round's deadline. The cost is in two rare faults: sites leave a node whose etcd member alone has died or lost its leader after
about 6 s instead of 2.5, and one whose member alone hangs after 20 s.

| Disk | Version | `burst_s` | Uploaded a delta, MB | Written, GiB | `ack_p99_s` |
|---|---|---|---|---|---|
| 300 MiB/s | Before | 60.0, 61.5, 57.8, 52.6 | 116, 124, 117, 105 | 14.8 to 18.0 | 20 to 45 |
| | This change alone | 42.6, 43.0 | 86, 86 | 11.7 | 9.8, 10.9 |
| | With the receive path of `b808ac7` | 39.6, 42.6, 39.7 | 86, 86, 86 | 11.4 to 12.3 | 5.6 to 6.2 |
| 150 MiB/s | Before | 124.0, 128.3, 130.5 | 128, 144, 136 | 18.2 to 19.5 | 59 to 98 |
| | This change alone | 88.0 | 86 | 12.5 | 22 |
| | With the receive path of `b808ac7` | 83.4, 81.0, 84.3 | 86, 86, 86 | 12.0 to 12.3 | 14 |

The burst now takes the written bytes divided by the cap. etcd still stalls, so receipts pause for up to 5 s and 12 s at the two rates.
Of the written bytes, 7.2 GiB are stored pieces; most of the rest is working copies that the kernel wrote back.

Failover is as quick as before. In `fault_campaign.py failover`, the longest gap between receipts was 1.1 to 1.3 s in three runs with a
kill, 1.4 to 1.8 s in three with a pause, and 2.1 s in one with a partition.

**A bug in the first version.** It bounded the ping with `asyncio.wait_for`, which in Python 3.11 drops a cancellation that coincides
with the result. One worker then stopped probing for good. It showed as refusals after exactly 20 s on a node whose etcd was healthy.

## BBR on a saturated link

Each node had 4 cores and 1 Gbit/s each way, and every machine's default was BBR. The links allow 69 s for 150 sites on 3 nodes, and
104 s for 420 sites on 7. Suspicions are those of blob peers, including a few at start-up.

| Sites, nodes | Version | `burst_s` | Uploaded a delta, MB | Suspicions | Elections |
|---|---|---|---|---|---|
| 150, 3 | Before | 128.7 | 137 | At least 41 | At least 10 |
| | The change above alone | 84.0 | 92 | At least 34 | At least 4 |
| | `54b0383`, left on BBR | 92.9, 90.8 | 91, 87 | 39, 40 | 2, 7 |
| | `54b0383`, CUBIC on the sockets | 87.5, 90.4 | 88, 87 | 1, 5 | 0, 0 |
| | `54b0383`, Reno on the sockets | 79.3 | 86 | 4 | 0 |
| 420, 7 | Before, on other machines | Unfinished after 360 | | 888 | |
| | `54b0383`, left on BBR | 121.6 | 87 | 279 | 4 |
| | `54b0383`, CUBIC on the sockets | 112.6, 119.1 | 86, 86 | 32, 24 | 0, 0 |

So the collapse had the same cause as on the disk: lost packets delayed etcd's reads, and sites left nodes that were only slow. The
congestion control gains little time, but removes most false suspicions and all elections. The API, peer and site sockets therefore
replace BBR with CUBIC, or with Reno where an unprivileged process may not select CUBIC. Any other default is kept.

BBR is faster than both on a long path with random loss, and a site on such a path loses that advantage. We did not measure it.
In three of these runs one connection was silent for 30 s, probably in TCP's backoff, and its upload was then resumed.

## A capped site and a destroyed node

A site notices a silent node once its socket stops taking bytes. With `upload_mbit_s` set, filling the send buffer took most of that
time. `TCP_NOTSENT_LOWAT` now limits it to half a second of bytes. With a mock node whose packets were dropped 2 s into an upload,
the failover went from 15.6 to 6.0 s at 2 Mbit/s, and from 6.9 to 5.0 s at 10 Mbit/s, the same in three runs. Uploads without a cap keep
the whole buffer.

## An idle pool

Cores used by three nodes with four API workers each, alternated:

| Version | All processes | etcd | API workers |
|---|---|---|---|
| Before | 0.55, 0.42, 0.53 | 0.32, 0.22, 0.31 | 0.09, 0.08, 0.09 |
| Probe and maintenance pass each 1 s instead of 0.5; no sampling without a transfer | 0.35, 0.41, 0.40 | 0.21, 0.25, 0.24 | 0.04, 0.04, 0.04 |

Detection is no slower, because the 2.5 s count from the last successful read. With no probes at all, etcd still used 0.13 to 0.16 cores.
In bursts of 30 sites, etcd took 0.058 to 0.076 core-seconds a delta, against 0.074 to 0.11 before; the rounds were also shorter.

Two etcd settings were not adopted. Heartbeats each 100 ms instead of 50 saved 12% of its idle time, but leave only five heartbeats in an
election timeout. One Go thread saved 25% of it, and took 0.050 to 0.060 core-seconds a delta, but [lowers the write rate](etcd-tuning.md) by 28%.
