# Slow and lost nodes in a round

`slow-nodes.md` covers the blob store. This entry covers sites, evaluation, the reduction and etcd's leader. `docs/timing.md` states the rules.

## Problem

In release 0.1.0 a node was either available or lost. A slow one kept its sites, held its deltas for 15 s before another node could adopt them, and was
needed for every stripe of the reduction. One disk at 20 MiB/s made a burst of 400 sites take 534 s instead of 56.

## Decisions

The rejected options were dropped by reasoning; none was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who is slow | A majority's vote, from comparisons of equal requests | A fixed rate: saturation would make every node slow. One node's view: a node behind a slow link finds all others slow. |
| Moving sites | A header that advises | Refusing requests: a site that can reach only that node would starve. |
| A lagging node in the reduction | Wait as long as a rebuild of its share would take, then rebuild. | Two attempts at once: they need different contents in the same partial sums. |
| Idle evaluators | Take from the end of a long queue after 1 s; repeat the head only when the queue stands still. | Always hedging: each duplicate costs a fetch and a subtraction. |
| Bounding a burst | The commitment's reply waits for a permit. | Shedding uploads that have begun, as before: a compact payload fits in the socket buffers, so all of it would be sent twice. |

## One machine

`benchmarks/faults/degraded_burst.py` with 150 `small` sites on 5 nodes, exact deltas and the version 1 audit. One run each, at a load average of 20 to 50 on 32 cores,
without replay, and before the leadership transfer existed. The changes were not measured apart.

| Condition | Healthy burst_s | burst_s | Ratio | Uploaded ratio | Healthy ack_p99_s | ack_p99_s |
|---|---|---|---|---|---|---|
| `slow_disk:leader:1` | 8.74 | 9.70 | 1.11 | 1.01 | 1.45 | 4.29 |
| `slow_link:etcd_leader:1` | 7.59 | 13.09 | 1.72 | 1.02 | 1.61 | 5.35 |
| `slow_link:follower:10` | 10.35 | 14.54 | 1.40 | 1.17 | 2.34 | 6.17 |
| `flap:leader` | 9.03 | 9.14 | 1.01 | 1.01 | 1.85 | 3.34 |
| `pause:leader` | 8.78 | 10.17 | 1.16 | 1.02 | 1.86 | 3.41 |
| `kill:etcd_leader` | 8.43 | 9.62 | 1.14 | 1.02 | 2.09 | 2.20 |

The two `slow_link` rows used a relay whose scan of sockets also delayed the healthy nodes' new connections, so they may overstate the cost.

## Separate machines

400 `full` sites on 5 nodes, one run each. The healthy burst took 16.5 s. With etcd's leader behind a link of 250 Mbit/s it took 28.4 s, and the p99 wait for a
receipt was 17.5 s. With its disk at 10 MiB/s the figures were 21.4 s and 9.4 s. Sites had left the slow node after 3 to 5 s in both runs. The histories showed:

| Finding | Change |
|---|---|
| The slowest receipts were on a healthy node, whose etcd member heard nothing from the slow leader for 13 s. It stayed ready and took 32 payloads. | A stalled node refuses commitments, and a permit is held until the receipt. |
| The leadership moved after 15 s. Two attempts failed, and each cost a 5 s timeout and a 2 s pause. | Attempts last 1 s, and choose at random among the members that are not stalled. |
| A site that had left the slow node queued for 5 s again. | It goes to the front. A site has four such priorities a round, so that a few cannot starve a queue. |
| With 1,000 sites, 803 answers that waited in a node's queue were sent again after the site's 10 s timeout: 18 MB a delta instead of 13.4. | The node sends `102 Processing`. aiohttp hides it, so the site reads the time of the last data from `TCP_INFO`. |

Not solved: a node behind a slow link cannot tell it from slow senders, so it passes permits on. 73 of its 80 sites had begun to send, and repeated 185 MB, which
is 3.5% of the burst.

## Memory

With 4,000 `small` sites on 3 nodes, an API worker reached 1,308 MB with about 1,000 connections. A connection's TLS buffers grow with its first large body and
never shrink. A worker with more than 128 members now closes such a connection after the reply, and admits one upload at a time while answers wait.
The same worker then had 514 MB in the middle of the burst. The payloads had become compact in between, which also contributes.

The buffer pool kept the peak of every size class. Freeing other classes before mapping a new block took an API worker from 233 to 249 MB down to 168 to 212 MB
(90 `full` sites, 3 nodes, one run each).

## A false positive

At a load average of 120 to 150 on 32 cores, processes stalled for over 2 s. One node of three then had almost no sites for 30 s, which matches the rule for a
flapping node. No delta was lost.

## 400 and 4,000 sites

`small` sites with one step, 3 nodes with one API worker each, one run each, before the interim replies. The load average was 120 to 200 on 32 cores, and the
starved sites of the larger run abandoned 42,000 requests. So these figures show that the round completes, and little more.

| Sites | Accepted | Core-seconds a site | Uploaded a site, MB | Largest node, MiB |
|---|---|---|---|---|
| 400 | 400 | 0.42 (0.34 in an earlier run) | 1.27 (1.17) | 885 |
| 4,000 | 4,000 | 0.48 | 1.30 | 1,620 |

## Every step, as of release 0.3.0

| Step | How it avoids a slow or lost node |
|---|---|
| Upload, answer, download | Every reply names such nodes in `Coframe-Avoid-Nodes`. A site leaves them if it can reach another. |
| Waiting to upload | A node whose queue is far longer than the others' sends its last waiters away, and one whose etcd member stalls takes no commitment. |
| Evaluation | A slow node starts none. Idle nodes take deltas from the end of a long queue, and repeat an evaluation that takes four times the usual time. |
| Partial sums | The other nodes rebuild the node's share from the blobs, without audits: at once near the round's end, and otherwise after 2 s. |
| Reduction | The others wait for a lagging node as long as rebuilding its share would take, and then leave it out. |
| Leadership | Slow and stalled nodes publish last, and give up etcd's leadership. So does, once, a leader whose followers mostly stall. |
