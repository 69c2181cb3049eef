# Getting the update to the sites

## Problem

With 400 sites, 95% held the revision 5.3 to 6.9 s after the last answer, and [the download took 4.0 to 4.7 s of that](where-the-time-goes.md#from-the-last-answer-until-95-hold-the-revision). With 1,000 sites it took 20 s, because one node had lost most of its cores.

## The node that checks nothing

It was told to copy the update at the first signed result. It then asked all nodes for the pieces, opened a connection, and passed TCP's slow start: about ten round trips of 150 or 250 ms.
The commit overtook it, and each API worker began a fetch of its own, behind the sites' downloads.

| Option | Verdict |
|---|---|
| Fetch the stripes of the update from a checking region | It is earliest, but depends on the region's plan, which changes with each failed attempt. |
| Request it at the seal | The seal, two handshakes and the request take 0.65 s, and the commit can follow after 0.7 s. |
| **A long poll for the next update, on eight connections** | The reply starts when the update is computed, before its validation, the report, the vote and the commit. It costs 8 requests in 30 s. |

The copy and the API workers now share the core worker's one fetch. That waits for a poll whose bytes are arriving, for at most four round trips, so a silent or wrong source delays nothing else.
No site gets the update earlier: a round's blobs stay unreadable until it has ended, and then only those that it names.

In one data centre the poll is off. The copy is as fast as the commit there. We first enabled it everywhere, and its messages changed the simulator's schedules, so that two tests no longer met their cases.

Seconds for which region c's slowest site downloaded, in four rounds of each run: 9 `full` sites, real TCP with 1,500-byte packets, and five cores of a shared machine. The other regions' sites took 0.15 to 0.29.

| Version | Round 1, on new connections | Rounds 2, 3 and 4 |
|---|---|---|
| Before, three runs | 2.08; 2.09; 2.10 | 0.68, 0.67, 0.69; 0.65, 0.67, 0.68; 2.14, 1.75, 1.74 |
| The poll, on the control port's shared connections | 0.63; 1.59; 0.58 | 0.83, 0.17, 0.22; 0.96, 0.51, 0.90; 0.56, 0.83, 0.20 |
| **The poll, on its own connections** | 0.65; 0.80; 0.82 | 0.18, 0.24, 0.19; 0.62, 0.20, 0.21; 0.65, 0.19, 0.17 |

The first two rows ran alternately, and the third after them. The second was often slower than the old copy: the slowest part decides, and sharing can give it a connection that has carried only heartbeats.
The first transfer still takes 0.9 s of slow start, and the second often about as long. Later ones take 0.1 s. These rounds were 13 s apart; we did not measure whether 180 s keep the windows open with such packets.

With 400 sites on separate machines and the second row's code, node 4 began to send 0.7 s after the other nodes in the first round, instead of 2.3 s.
That healthy round had **3.54 s** from the last answer until 95% held the revision. Without region a it had 5.1 s, of which 1.7 s preceded the download. The goal is 3.5. Other changes shortened the publication in the same run.

## A second stream

We first computed what balancing can gain. The lost region's sites need 3.0 s on one link and 2.0 s on both, but the second link ends at node 4, whose own sites need 2.4 s.
So the limit for all sites is 2.4 s, and 2.7 s without the link of 250 ms. In a healthy round, the 95th percentile's own downlink allows 2.1 s, against node 4's 2.4 s.

| Option | Verdict |
|---|---|
| The nodes assign the sites | They know neither their own links' rates, nor the sites' regions, nor that a node is short of cores. |
| Ranges, sized by measured rates | Each range idles for a round trip, and a wrong estimate needs a third request. The download lasts about ten round trips. |
| **A second stream from the update's end** | The streams meet wherever their rates take them. A failed second stream costs nothing, and its bytes are applied only once the hash matches. |

After 0.75 s a site compares its remaining time with five round trips to each node of another region. That node queues the request until its own sites have 65% of their bytes.
`TCP_NOTSENT_LOWAT` makes that count follow the link, since the kernel would otherwise accept 4 MB for each site at once. A site ends a second stream that raises its rate by less than 15%.

`benchmarks/rounds/update_download.py` has real TCP, 100 sites, and links scaled to them. Without the second stream, it gives about the durations of the full run. The machine was shared.

| Seconds until 95% have it, on the new seeds 11 to 13 | One stream | Two | Bytes sent, for each byte needed | Limit |
|---|---|---|---|---|
| Healthy | 2.52, 2.42, 2.58 | 2.35, 2.34, 2.36 | 1.01, then 1.06 to 1.07 | 1.6 to 1.9 |
| Region a lost | 3.77, 3.94, 4.13 | 3.63, 3.67, 3.64 | 1.05 to 1.06, then 1.13 to 1.16 | 2.4 |
| Node 4 has 800 Mbit/s | 7.40, 7.49, 7.46 | 4.23, 4.53, 4.43 | 1.01, then 1.16 to 1.18 | 2.6 |

On the seeds that we tuned on, the lost region gained 0.6 to 0.8 s. The second stream begins after 1.2 s at the earliest, and the saturated links lose packets, so neither case nears its limit.

**The cost is bytes.** Whatever is in flight when the streams meet is lost, and each new connection's slow start overflows a queue once.

| Tried, on seeds 1 and 2 | Healthy, s | Region a lost, s | |
|---|---|---|---|
| Decide after 0.55 s, from 0.25 s of bytes and without the round trip | 2.56, 2.37 | 3.47, 3.41 | Slow start misled 23 sites of regions a and b, and a healthy round sent 10% to 13% more. |
| Serve once 80% are sent | 2.48, 2.35 | 3.93, 3.82 | |
| **65%** | 2.50, 2.38 | 3.49, 3.63 | |
| 40% | 2.36, 2.46 | 3.60, 3.50 | Region c's median rises from 2.4 to 2.9 s. |
| At once | 2.50, 2.33 | 3.59, 3.53 | The same. We expected the queue to gain time, and it only saves bytes between regions. |

With node 4 at 800 Mbit/s, only the nearest other region gave 4.70 s, and both in inverse proportion to their round trips 4.35 s.

## A smaller update

Not built. One update of 4 sites and 40 steps had 5,551,838 bytes. zlib saves 3.0%, and an ideal code for each group 4.6%. A model of each weight's row and column saved 2.3% more on a part of it.
So at most 0.16 s of a download of 2.3 s is left, less the time to decode it.

## The acknowledgements

Open. The same benchmark sends small messages from node 2 to node 4 on one connection, as Raft does. During the downloads their mean round trip rose from 0.25 s to between 0.41 and 0.86 s, with one stream or two.
The queue adds at most 0.05 s there, so the rest is retransmission, and the messages that wait behind it. A write needs up to two such round trips.

The downloads would have to stay below a rate that the node does not know, and [a limit that follows the loss](headline.md#what-failed-and-wrong-guesses) cost the last of them 1.3 s.
In the run of 400 sites, 95% had the outcome 1.0 s before 95% had the update when healthy, and 1.4 s before it without region a. So finality is not the limit at that size.

**With 1,000 sites and region a lost, it is.** The pool had no quorum from 2.5 to 8.3 s after the commit began, and 95% held the revision 1.1 s after they had the update.
Each node had about 333 downloads, and sent 3.3 to 3.9 Gbit/s into a link of 2.5. Node 4 lost up to 70% of its echoes. A run without second streams had the same send rates on nodes 2 and 3.
Two packets of 60 kB for each download are 40 MB, and the link's queue holds 16 MB. So the number of downloads is the likely cause, and smaller packets would suffer less. We did not separate the second streams' share.

A limit on each node's concurrent downloads needs no rate, but a queued site gets no byte and may time out, and a slow site must start at once. In a scaled trial, most runs gave no result,
for a reason that we did not find. The other two had different seeds: 7.9 s and a round trip of 1.04 s without a limit, and 8.4 and 0.83 s with 96 downloads for each node. It was not built.
