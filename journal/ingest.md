# Keeping the upload order under saturation

## Problem

On separate machines, a burst of 400 sites had all its receipts after 6 s and its last verdict 3 s later. A delta cost the API workers 0.2 core-seconds, twice
the figure on one machine, and with a slow node the sites sent up to 1.10 times the bytes. We expected three causes, and found mostly one.

`upload_path.py --link-mb-s` limits each node's ingress with `tc`. With five links of 80 MB/s and 200 sites, nine tenths of the receipts came in the last
3.5 s of 12.5. A sender below 50 MB/s passed its permit on, and on a saturated link every sender is below that: with 18 payloads and the peers' chunks on
a link, each got 3 to 9 MB/s. So the whole burst was admitted at once. No answer could go first, no waiting site was left to move, and every payload took the path through a
resumable file. The links of the separate machines give about 5 MB/s to each of 80 senders, so we infer the same there. Loopback had hidden it.

## Telling a slow sender from a saturated node

| Option | Verdict |
|---|---|
| A lower fixed rate | Not built. Any rate is too high for some link, and at 2 MB/s a window of nine uploads takes in 18 MB/s. |
| Admit more while the total rate grows | Not built. The peers' chunks are over half of the bytes, and hide the growth. |
| Compare the sender with the peers' connections | Chosen. Peers are fast senders that share the link and the event loop. The median peer ignores one slow node. |

The first version kept 50 MB/s until a chunk had arrived. The first batch then passed its permits on before any payload was complete, and the order collapsed as
before. Until there is a sample, the limit is now 1 MB/s.

## Moving waiting sites

The earlier rule compared only the waiting uploads, against 1.5 times the median, and a site went to the next node of its own order. The backlog now includes
arriving payloads and saved deltas without a verdict, a node's share follows its verdicts in the round, and the refusal names a node below its share. A site stays there for its download,
so the downloads follow the speeds too. Holding uploads back while evaluations wait was rejected: a stuck core worker would then stop the receipts.

## Results

`upload_path.py --nodes 5 --workers 3 --sites 300 --answer-delay-s 1 --link-mb-s 100 160 160 160 160`, with 6.7 MB a site, alternated on a quiet machine with 32 virtual CPUs. The links need 6.3 s,
and the last site's answers up to 1 s more. The nodes refuse each delta at once, so this does not test the balance of evaluations.

| Version | Last answer, s | Median site, s | Bytes sent | Deltas on the slow node | API workers, ms a delta | Largest worker, MB |
|---|---|---|---|---|---|---|
| Before | 9.8, 9.6, 8.6 | 7.9, 7.6, 6.6 | 1.02, 1.06, 1.00 | 5, 0, 52 | 266, 208, 177 | 343, 352, 379 |
| Both rules, 24 MiB of payloads a worker | 8.9, 8.8, 9.3 | 6.3, 6.2, 6.7 | 1.01, 1.01, 1.02 | 11, 21, 10 | 175, 170, 181 | 303, 343, 278 |
| The same with 12 MiB | 8.3, 8.4, 8.3 | 4.8, 5.1, 5.1 | 1.00, 1.00, 1.00 | 46, 44, 45 | 158, 159, 170 | 189, 208, 174 |

The two rules were not timed apart, and the later rows also have the changes of the next section and the [TLS layer](node-memory.md). With a large window, the slower node's own uploads crowd
out its peers' chunks, so it lags, is elected as slow, and the others write more bytes. With a small one it stays, and takes about its share of 40.
On separate machines, with round trips of 4 ms, the order was reversed. 400 sites and 5 nodes at a688206, alternated, without replay:

| Payloads a worker | Last receipt, s | `round_s` | Node RSS, GB |
|---|---|---|---|
| 14 MiB | 8.6, 7.1 | 11.6, 10.5 | 1.29 to 1.36 |
| 28 MiB | 6.3, 5.8 | 10.6, 9.8 | 1.41 to 1.49 |

The default is 26 MiB, which leaves a margin below 1.5 GB. A worker then starts about twenty slow senders a second.

## Bytes that were sent twice

- A site no longer sends its payload if the reply to the commitment names the node as slow, and a body in progress gets 2 s to finish.
- With etcd's leader on a link of 3 MB/s, one round stalled for 20 s. The sites had left, but the node still pushed the chunks of their cancelled writes, and more than ten
  transfers of the leadership timed out behind them. Abandoned connections are now reset, on both sides.
- After a stall of 4 s on all nodes, 97 of 120 sites had settled on one node. A site now returns to its own node for the outcome and the download.

- A slow node's senders passed their permits on, so the node looked idle and was sent more sites. Every payload in progress now counts toward the backlog.

On the quiet machine, with the final code, node 0 of five was slow from the burst's first byte. The first three rows are `upload_path.py` with 400 sites and links of 160 MB/s, two runs each.
The others are `degraded_burst.py` with 200 `small` sites, one run each, whose healthy bursts took 7.6 to 8.4 s.

| Node 0 | Seconds | Bytes sent | With exact deltas, at twice the rate: seconds, bytes |
|---|---|---|---|
| Healthy; the links need 7.8 s | 9.2, 9.2 | 1.00, 1.00 | |
| Link at a half | 11.5, 11.7 | 1.00, 1.00 | |
| Link at a tenth | 12.3, 12.3 | 1.02, 1.02 | |
| Disk at 4 MB/s | 8.5 | 1.00 | 8.4, 1.00 |
| Link at 30 MB/s | 9.2 | 1.00 | 9.1, 1.00 |
| Link at 6 MB/s | 10.8 | **1.06** | 10.7, 1.00 |

The last row misses the target of 1.05. An answer, unlike a payload, is sent before it has a permit, and the simulator's relay takes all of it into its buffers; we did not confirm
that this is the cause. A quarter of the CPU was not run. At a load average of 100, the same benchmark gave 1.17 for a link of 3 MB/s, in the stalled round above and before its fix.

## What a delta costs

A submission is five API requests, four blobs, 16 pieces (12 on peers) with two fsyncs each, two working copies, and five etcd transactions before the verdict's. Each byte is hashed once with
BLAKE3, and the nodes encrypt or decrypt 25 MB. Only the core workers watch the slots, and a healthy submission logs no line.
`perf` on a loaded machine gave the API workers' time before these changes as follows. No function outside the kernel's scheduler and the interpreter's loop had more than 4%.

| Part | Share |
|---|---|
| The interpreter, libc and uvloop | 36% |
| OpenSSL 3.0: AES-GCM at 1.7 GB/s, and handshakes | 23% |
| The kernel: waking threads and handing the GIL over | 12% |
| The kernel: creating, writing and syncing files | 13% |
| The kernel: TCP, page faults and the rest | 11% |
| BLAKE3, XXH3, ISA-L and signatures | 3% |

A piece of one chunk now takes 14 system calls instead of 22, and a stripe in memory is hashed and encoded on the event loop. Without link limits, and together with the new TLS layer,
a delta cost 139, 126 and 151 ms against 139, 146 and 146: no clear gain. etcd stayed at 26 to 33 ms. The targets of 90 and 20 ms are missed.

Two experiments on a loaded machine gained nothing beyond the noise. With OpenSSL 3.6 instead of 3.0, a delta cost 115, 101 and 102 ms against 120, 107 and 104. Go's monitor thread takes 12% of
etcd's time in short sleeps, but a timer slack of 0.5 or 2 ms left it at 24 to 28 ms a delta, against 24 and 29.

| Not built | Why |
|---|---|
| A native writer of pieces | It would bypass the simulator's slow disk, which replaces `os.pwritev` and `os.fsync`. |
| Large AES-GCM records on the peer port, with `cryptography`'s 9.8 GB/s | At most 15% by estimate, for a protocol of our own in place of TLS. |
| Pinning the commitment in the transaction that saves it | A second commitment would be refused only after its payload, and a waiting site would get no time back. |
| A download from two nodes at once | It doubles the handshakes, and gains at most the difference between the slowest node and the mean. |
| A limit on concurrent downloads | The kernel's send buffers hold most of an update, so the node cannot tell when one has ended. |

With 120 `small` sites, the outcomes reached all sites within 0.11 s of the first, and a download took 0.03 s, so we found no wait to remove in the distribution. A `full` update is limited by the nodes' links.

## One rule for giving up a request

A write gave a request up after four lag limits, tripled for each slow node, and by a second rule after 4 s. With the usual limit of 0.3 s, one slow node made those 3.6 and 4 s. Now it is four lag limits,
and at least 4 s while any node is slow. A failed transfer of etcd's leadership is tried three times in one stall.
