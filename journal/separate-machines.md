# Whole rounds on separate machines

`docs/sizing.md` has the table of all bursts and the method. This entry has what limited them.

## Which roofline

The first estimate divided a node's received bytes by its ingress rate: 44 to 50 s for 400 sites on 5 nodes. The links are
tunnels, and a machine that received 300 to 450 MB/s alone managed about 300 while it also sent. `machine_limits.py` therefore
also forwards a shard of every stripe to each peer over plain TCP, and that time is the roofline. It is an estimate from a
3-second window, and the machines changed within minutes: one went from 1.1 to 3.9 cores of steal between two runs, and that burst
took 144 s instead of 75. Up to three of our own runs overlapped on different machines, which may have shared hosts.

After the first run we measured all 28 machines, made nodes of the better ones and removed the two worst.

The nodes were never short of CPU or disk: more than a third of the cores were idle, and the disks needed under 13 s.

## Bottlenecks, in the order found

| Finding | Evidence | Change | After |
|---|---|---|---|
| A round of 1,000 did not fit | The opener counted 24 MB of worst-case answers a site, where real ones were 5 MB: 26.3 GB on disks with 25 free | Budget for honest transcripts | It opens, and stores 21.5 GB a node |
| Sites never left a slow node | With 42% steal on one node, four nodes had their last receipts after 68 to 84 s and that one after 131 s | `node_busy` sheds waiting uploads | In a run of 1,000, the slow node saved 77 uploads and the others 133 to 166, and all ended within 12 s. Failover after slow probes also moved some, so this is not the gain of shedding alone. |
| Sites left healthy nodes | 153 of 400 uploads were abandoned, most in the first 10 s, because a readiness probe was slow: 89.7 MB uploaded a delta | A slow probe is no failure while uploads progress | About 40 abandoned and 87 to 88 MB in the next two runs |
| One late heartbeat moved a node's whole partial sum | `publish_s` 24.9 in a run of 1,000 with no fault, during which one node fetched 6 GB | Sums are restored only on a stable set of nodes | 1.6 s in the next run, which may simply have had no late heartbeat |
| Live replay read through one node | About 110 to 130 MB/s | Downloads from all nodes in turn | 155 to 190 MB/s |
| Live replay zeroed a new buffer for each payload | 39% of the event loop's samples | Recycled buffers | 87 GB in 320 s, or 270 MB/s |

Each figure is from one run on machines that kept changing; none is an alternating comparison.

## The later receive path

`f7a73a0` and `20b5457` alternated on one set of machines, with 400 sites on 5 nodes and no replay. The receive path that saves CPU
on one machine made no clear difference to the time here, and the largest node used 0.1 GB more. The roofline changed more between runs than the bursts did.

| Commit | `burst_s` | Roofline, s | Largest node's RSS, GB |
|---|---|---|---|
| `20b5457` | 88.1, 64.5, 64.5 | 91.6, 57.1, 58.0 | 2.71, 2.80, 2.74 |
| `f7a73a0` | 63.2, 70.5, 66.2 | 40.0, 87.4, 56.1 | 2.85, 2.85, 2.86 |

## Saturated links

[A later entry](saturation.md) has the cause and the fix.

To compare 3 and 7 nodes on equal links, we capped each node at 1 Gbit/s. The round collapsed. The cap has a short queue, the
machines use BBR, which does not slow down for loss, and its smallest window of four 60,000-byte packets, times some 80
connections, exceeds that queue. One peer connection had retransmitted 18% of its bytes. Heartbeats, Raft messages and probes
were lost with them, and each false suspicion adds traffic: the node recodes its uploads with more redundancy, and the site
starts again on another node.

420 sites on 7 nodes, where the links allow 104 s:

| Variant | `burst_s` | Suspicions of blob peers | Uploaded a delta, MB |
|---|---|---|---|
| BBR | Stopped, unfinished after 6 minutes | 888 | Not recorded |
| BBR; after two false suspicions, wait 8 s instead of 1 | 274 | 181 | 177 |
| CUBIC | 135 | 25 | 87 |

The longer wait is `experiments/silence_limit.patch`. It is not applied: the round still took 2.6 times the bound, because sites
abandoned some 2,000 uploads and etcd kept losing its quorum, and it delays the detection of a real failure. It was present in
two uncapped runs of the table in `docs/sizing.md` (160 and 118 s). Even with CUBIC, etcd lost its quorum for up to 3 s while the
sites downloaded the genesis.

We did not test 1,500-byte packets, where BBR's smallest window is 40 times smaller. The next things to try are selecting CUBIC on
the sockets themselves, and a receive window that shrinks with the number of uploads.

## Other open problems

- **One idle connection can hold a round.** In the run of 118 s, 399 receipts were in after 89 s, and the last upload continued
  only after 115 s, with all links idle. Single downloads took 20 to 30 s in the same way. The likely cause is TCP's exponential
  backoff after loss; a site waits 120 s on a connection whose node answers probes.
- **A slow node slows every upload**, since each stripe needs all live nodes. Shedding moves only its own uploads. Leaving it out
  would cost the others 34% more ingress on 5 nodes, which pays once it is a quarter slower than they are.
- **Losing nodes after the last receipt** cost 37 s at publication: four nodes read about 390 deltas again to rebuild three partial sums.

## Mistakes in the method

- Sites are dealt to client machines by index, and choose their node by rank. With 5 client machines and 5 nodes, each machine
  therefore sent to one node only, and a slow pair delayed that node. The runs of 75, 144 and 118 s had this layout; with 6 client
  machines, the run took 60 s.
- In the run that lost 3 nodes, the last 25 s of the upload came from one slow client machine, not from the nodes.
- The nodes of that run were stopped with SIGSTOP and never resumed, because removing a machine cannot be timed to the last
  receipt. Their ports accepted connections and answered nothing.
- The first replay of 1,000 deltas was stopped after a third, to free the machines.
- One of the intake runs on 3 nodes (331 MB/s) lost etcd contact on one node for 5 s, and all of its sites moved to the other two.
