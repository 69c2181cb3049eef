# A pool under the probes of its own sites

## The question for separate machines

Does a restarted pool resume under 1,000 daemons of the new release and of 0.5.0, and at which number of sites does it fail?
Four shared cores cannot answer this: the sites take half of them, and leave each API worker a third of a core. Each run needs one machine of 8 cores.

## The problem

[1,000 idle daemons kept a restarted pool down](bugs/probes-starve-a-restarted-pool.md). The state feeds itself: a delay makes sites open connections, and their handshakes (over 2 ms each) cause the next delay.
No figure of ours showed it, because the simulated sites of a process shared one monitor and ran none of the daemon's polls.

## What was tried

Each step ran the bug's case on four shared cores, with the earlier steps in place. There, 0.5.0 collapsed while the sites were still starting. These are single runs, and their numbers come from counters in one worker and one process of sites.

| Step | What remained |
|---|---|
| One monitor in a site, backoff, a probe every 2 s during long polls, no handshake on a closed connection, and further request slots for every fourth probe | The storm. The workers reported no quorum, and over 2,048 probe connections evicted each other. |
| At most 32 probes in one iteration of the event loop, and three more anonymous connections for each member | 70% of a worker's time went to handshakes. The accept queue settled at about the probe's timeout of 10 s, so **most handshakes were for clients that had not given up yet, but soon would.** |
| No handshake after 4 s in the queue, and two further request slots for each handshake | The sites started cleanly. Then one delay of 0.55 s in the *sites'* event loops made each probe all other nodes, and the storm began. |
| An idle site gives its node 5 s before it probes another | **Our limit on probes was now the bottleneck.** Handshakes made an iteration 0.35 s long, so probes waited for over 10 s, timed out and reconnected. |
| While probes wait, a worker accepts one connection in a batch instead of 16. An idle site probes every 5 s. | A read of etcd took at most 1.7 s instead of 2.6, and the workers mostly kept their quorum. Polls that left a "slow" node still kept the handshakes going. |
| An idle site's polls leave a slow node only as they end | Not run on four cores, on which **the case has never passed.** The next table has this step. |

We first let probes bypass every limit, so that a burst of requests would not delay them. That was wrong: a worker must keep its iterations short, or its own read of etcd times out.
Counting probes in the members' two slots was not tried, since a probe would then wait behind each burst of commitments, and sites would leave a healthy node.

## The result

All nodes are killed and restarted. The three nodes and all sites share one virtual machine with 8 cores. The script's sites have a second monitor, which is never idle, so they cost more than daemons do.

| Nodes | Sites | API workers | Resumed after, s | `pool status` showed it after, s | Calls of `pool status` that failed |
|---|---|---|---|---|---|
| 0.5.0 | 1,000 of 0.5.0 | 1 | Not in 225 | | 4 of 4 |
| New | 1,000 | 1 | 24 and 24; a third run was not timed | 40, 30, 35 | 0 of 4 |
| New | 1,000 that share a monitor in each process | 1 | | 32 | 0 of 1 |
| New | 1,000 of 0.5.0 | 1 | 28, 35 | 45, 65 | 1 of 4 |
| New | 2,000 | 1 | | 68 | 1 of 2 |
| New | 4,000 | 3 | | 146 | 0 of 5 |

The first time counts from the supervisor's first log line, and about 5 s of it pass before a worker listens. `pool status` took up to 29 s during a recovery. With 4,000 sites the machine was the limit: the sites' own event loops lagged by up to 15 s.
No size failed on 8 cores, and none above 4,000 was run.

## The cost

- A site with only long polls notices a silent node up to 1.5 s later. One that waits for a round or trains needs up to 11 s instead of 2; from its upload until it holds the revision it is as quick as before, apart from those 1.5 s.
- After an outage of all nodes, a site can take 8 s to notice that another node than its own is ready.
- A worker keeps up to three more anonymous connections for each member, of roughly 40 kB each.
- A simulated site has its own five or six connections, and scores 16 transitions for its error report. Figures from before this change omit that load.

## A round of 4,000 sites

**The question,** written before the run. Does a round of 4,000 sites that poll as daemons do publish and replay with a node killed at its peak, and does any honest site get an offense? On one machine, those sites' own event loops lagged by up to 15 s,
so a timeout there says nothing about the nodes. It is also the first large run with [round copies](../docs/formats/round-copies.md), owed answers and the regions' keys.

**Method.** One run of `benchmarks/workloads/scale/node-loss-4000.toml` on 56e1ecb4: three nodes of 8 cores with the default workers, and eight client machines of 8 cores. The `small` model's sites arrive within 100 s. Node 0, which led etcd and checked, was killed 43 s into round 2, and stayed down.
One node lost 27% of its cores to other tenants when we looked, and one client machine 66%.

| | Accepted | `round_s` | `overhead_s` | `ack_p99_s` |
|---|---|---|---|---|
| Round 1, healthy | 4,000 | 273 | 91 | 17 |
| Round 2, a node killed | 3,998 | 327 | 28 | 132 |

Both rounds published, and the live replay matched. **Two honest sites lost their delta to `audit_timeout`,** so the checker reported two violations. About 1 MB of each one's last answer had arrived after 60 s. We did not establish whether the nodes or their own machines were too slow.
Both answered late within 40 s of the round's end, and both remaining nodes passed those audits. That removes the offense in the next round, which we did not run.

The nodes' API workers were the limit: each of a node's three used 80% to 90% of a core. No client-side figure separates their polls from their uploads.
With several client machines, another shard's copy of `admin/` founded the pool, so shard 0 needed `pool reconcile --no-other-copies`.
