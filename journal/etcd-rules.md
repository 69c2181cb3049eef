# The rules on top of Raft

**Problem.** Raft keeps a leader while its heartbeats arrive, however late, and trusts every disk. So the supervisors add rules. In 0.5.0 each rule judged the links by its own
requests, and read silence as evidence against whoever ran it. Healthy nodes then [stopped each other](bugs/etcd-rules-stop-majority.md).

## The evidence

Each supervisor probes every other supervisor and Raft port once a second, and five times a second while its own reads are overdue. Its status has the results, so every rule sees both ends of a link.

- A link is **timely** for as long as both probes have been answered within 0.5 s and three round trips.
- A **stall** is the time without a read, under one leader. A new leader with a timely link resets it. While the node's own link to the leader is late, a slow read does not end it.
- A **route** is the sequence of relays to a supervisor. It is a path vector, so a lost node has none, and costs no relayed request.

Silence is no longer evidence for any action against a majority. Only exclusion rests on it, and asks the others first.

## The rules

| Rule | Who acts | Evidence | Status |
|---|---|---|---|
| Pause the leader | The leader | A majority is silent or has no quorum | **Deleted** |
| Transfer on a stall | The leader | A majority of heartbeats says "stalled" | **Deleted** |
| Force an election | A follower | A majority of the voters, timely for 3 s and, while the leader serves, not excluded as slow. Each has stalled under one leader: for two election timeouts if its link is late, and otherwise for 2 s and four round trips, once in 30 s | Replaces both |
| Transfer for links | The leader | A timely node that has a quorum and is not excluded has more timely links. One of them has been timely for 30 s, and ends at a node that is cut off from the leader and has had no quorum for 3 s. | New |
| Transfer while slow | The leader | The failure detector excludes it. The successor has a timely majority, and as many timely links. | Narrowed |
| Transfer while remote | The leader | A lower write latency at two checks, and as many timely links, also over 30 s | Narrowed |
| Reset an append stream | A follower | 64 KB in 1 s without a commit, or from a former leader | [New](bugs/restored-link-leaves-region-unavailable.md) |
| Exclude a voter | The leader, or a node that stops | No margin is left, the port refuses or has been silent for 20 s, **and no other node reaches it now** | Narrowed |
| Stop for a founding | A member without a quorum | Every needed log is reachable. A node waits, and the running **voters have no linked quorum**. Or no quorum is fully linked, and none has formed in 20 s. | Widened |
| Found | The node with the best log | Unchanged, but **a status may come through relays**. With a cut link, the founders are a bare majority that one of them reaches. | Widened |
| Rejoin | A waiting node | A quorum, **and a link to its leader** | Narrowed |

No transfer lowers the leader's count of timely links, and the one for links raises it, so they cannot cycle on a fixed pattern. We believed that no rule changed which disk is trusted, but [the bare majority did](bugs/omitted-survivor-loses-deltas.md). Relays do not: a relayed status is fetched
for each poll, so the founder's two polls prove what they did.

## Replacing a slow leader

| Option | Outcome |
|---|---|
| Keep the pause, with better evidence | Not built. The leader is the node whose evidence is worst, and its queued heartbeats outlast a pause by seconds. |
| A transfer | It needs a round trip over the congested link within an election timeout, and refuses writes meanwhile. Kept only for a leader that still serves. |
| Restart the followers, so that they forget the leader | Not built. It would start members from their own disks, and the heartbeats would win the race. |
| **Send the own member `MsgTimeoutNow` on its Raft port** | Chosen. That is what a transfer sends, so voters answer although they hear a leader. It needs only the healthy links, and to Raft it is an early timeout. |

The cost is a dependence on etcd's peer protocol and on `/debug/vars`. It ran with 3.4.16 and 3.4.23; of 3.5 we only read the source. `test_faulty_links.py` fails if a version differs. In 3.4 that message skips the check for
unapplied changes of the members, so the supervisor makes it.

The first version failed, and the members' terms and votes, polled every 80 ms, showed why. Regions a, a, b, b and c; both links of the leader's region carry 4 Mbit/s and 64 bulk flows; 50 writes a second.

| Version | The longest gap between writes on the healthy nodes, in each trial | What happened |
|---|---|---|
| One forced election, by the lowest index | 12.5, 3.6, 16.3, 6.6 and 3.8 s | A bare majority elects only its longest log, and etcd does not say which that is. After the failure, the congested region won again: it has the longest logs, the shortest timers, and small packets pass. |
| The candidates take turns by the term | 2.2, 6.0, 4.7 and 4.3 s | The healthy side always won, since each campaign resets all timers. But it took up to seven turns. |
| A member that has refused its vote campaigns next | 2.7, 7.1, 5.2 and 2.2 s | A refusal proves a longer log. But node 4 stayed out: on a link of 250 ms, the same queue still counted as timely. |
| The leader is also late if most timely peers find it so | 3.2, 2.6 and 3.7 s | In the last, the new leader was still excluded from the previous trial, and transferred into the congested region. So a link now counts after 3 s and not 1 s, and no served majority is left across a late link. |

Real uploads then showed what the idle pool had not: **a capped region deposed a healthy leader five times in 22 s.** A link with a low rate and a short queue passes probes in time, so its two lagging nodes
needed one more. The distant node supplied it, since most of its peers found the leader late and its reads took over 0.75 s. Now only a node's own late link makes a slow read a stall, and the core worker
tells its supervisor when the failure detector, which measures rates, has excluded the node.

Under uploads the turns also collided, for 12 s in all. We then left every term without a leader to Raft, unless the member had refused its vote. The gaps were 1.8, 7.2, 4.9, 10.9 and 2.1 s,
and the three long ones had no forced election; then 1.9, 3.8 and 2.2 s with the same code. We did not find the cause, and closed the two gaps that could explain it: a member campaigns after Raft's longest timer,
and an excluded node counts if nobody has seen the leader serve for 3 s.

A model that tested the publication on overloaded cores saw six forced elections in 24 s without a fault: there every leader is late, and a late one got no new timeout. From the third leader in 30 s on, each now gets one,
plus 0, 2, 6 and 14 s. Only a unit test covers that, and the results below precede it.

Two wrong guesses concerned the transfer for links. With 5 s of timeliness, the leadership went back and forth: a leader's duplicate appends congest its own link, so the other always looks better.
30 s did not end that either, so the rule now needs a cut link, and leaves a slow one to the failure detector.
And a proxy before a stopped member closes the connection where the kernel would refuse it. That first counted as a cut link, and cost a failed founding of 20 s.

## Results

On five cores of a shared machine at a load of 30 to 50. The figures of 0.5.0 are the report's, and were not alternated with these.

| `slow_region_stalls_majority.py`, of 40 s | 0.5.0 | Now |
|---|---|---|
| No read succeeds, region a congested | 22.9, 14.3, 7.1 and 5.6 s | 4.7, 7.8, 10.9, 5.3 and 7.7 s |
| The same, cut off | 6.5 to 10.7 s | 6.7 s, once |
| The longest time of a healthy node without a quorum, congested | Up to 45 s | 2, 6, 6, 1 and 5 s |

**The goal of 4 s is missed in three of five trials.** A lossy link lets some reads through, so the stall is certain only after 3 to 4.5 s. If the remote node wins, a later transfer costs about 1 s more.
A region that was cut off for 6 s in every 15 cost one gap of 1.9 s. The last four trials each had a new pool, because the failure detector kept region a excluded, and the script could not move the leader back.

In one run of `slow-regions.toml`, with 42 sites, its seven faults caused two forced campaigns and two transfers. The slow regions' rounds took 35, 34 and 32 s, the flapping one's 45 s, and the lost one's 38 s. The replay matched.

## All patterns

`tests/node/test_link_patterns.py` runs the pure functions, in 7 s, on all 125 patterns of healthy, cut, slow and one-way links between 3 nodes and between 3 regions, and on all 1,024 of cut, and of slow, links between 5 nodes.
Packets that are dropped in one direction stop TCP in both, so that is a cut. One-way means that only one end can connect.

It checks that nobody campaigns against a leader that serves a majority; that any other slow leader is replaced, and only by a node that would serve one; that transfers end; that a connected majority
continues after the loss of one or two nodes, for every order of the logs; and that restarted nodes found a cluster, for every holder of the best log.

We removed ten conditions of the rules in turn, and a test failed each time.

Raft itself can elect nobody if only one member reaches a quorum and its log is not the longest, as in a chain of three survivors of five. The stop after 20 s is for that. It has not run on real processes.

## Exceptions

- **After a restart of all nodes, one is unreachable for all others.** Unavoidable: it may have the only current log, and the others see the same whether or not one of their disks is old.
- **A node lost its vote while no node reached it, and returns after the loss of a second** (`cut_link_then_crash.py --pause`). Let A and C be the voters. If B and C could found a cluster, A might only be cut off.
  C then returns to an old disk while B is down. A sees a plain restart of C beside an absent B, which [it must recover](restart-beside-absent-node.md), so one old disk loses B's and C's writes.
  A pool can recover from only one of the two. We kept the restart: a region is often away for hours, and the other case needs two regions down at once.
- **A node accepts no connection from any other, but can connect to them.** It counts as unreachable after a restart of all nodes. That is avoidable, by pushing its status, and was not built. `test_link_patterns.py` has the expected failure.

The search does not cover timing, mixtures of slow and cut links between five separate nodes, or a change of the node count, during which the founders and the stop ignore the links.
