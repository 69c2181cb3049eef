# What a takeover redoes

## Problem

With 1,000 sites and region a lost at peak, `overhead_s` was 57 s, and 107 s in a traced run of 45c20cce, against a limit of 7 to 14. With 18 sites, such a round took 2.9 times a healthy one.
We assumed that the standby repeats work: payloads that it fetches twice, or deltas that it evaluates twice.

## 1,000 sites: the trace

One run on separate machines. Other tenants took 4.4 to 5.0 of the standby's 8 cores throughout. Times are seconds after the loss.

| On the standby | 10 to 100 | 110 to 170, after the last answer |
|---|---|---|
| Evaluations a second | 2.4 to 3.9 | 5.2 to 6.9 |
| Evaluations that compute, of 8 threads | 6.4 to 7.4 | 7.6 to 7.9 |
| Cores of the core worker, and of the API workers | 0.9 to 1.1; 1.0 to 1.3 | 1.2 to 1.5; 0.5 to 0.7 |
| Received, Mbit/s of 500 | 200 to 490 | 2 to 17 |

**The assumption was mostly wrong.** It ran 767 evaluations for 767 deltas, at 0.23 core-seconds each. In the last 75 s it had every blob, and all its threads computed. It lacked cores: on 6 of its own, those evaluations need 30 s, within the 110 s of the uploads.
Two regions must check each delta, so no other node could relieve it. Region a returned only 69 s after the last answer.

**The election did cause repeated work.** It took 8 s, and the three nodes lost and regained their contact with etcd seconds apart.

- Node 3 was unavailable while node 2 was not, so the round's selection dropped it for good. Node 2 added its deltas again, and evaluated alone.
- The import of the sum failed for the same reason, although it needs no etcd. The standby then read the payloads of about 230 deltas, a gigabyte, over the saturated link.
- Each later stall of the standby's etcd member changed the selection twice, 16 times in all.

While fewer than a majority is available, and for 2 s after, a node that answers heartbeats and reaches a majority now keeps its work (`Peers.get_electing_nodes`).
Freezing the selection was the alternative, but it would also hide a real loss for the length of the election. `test_long_election_after_the_loss_costs_neither_the_import_nor_a_checking_node` fails without the change. Its gain in seconds was not measured alone.

A later run of 400 sites, with region a slow, lost its import once more: the exporter alone lacked a quorum for 8 s. An import now continues from a node of a checking region that lacks only its quorum.

By reading, an import also made the standby repeat work, and no longer does: it evaluated deltas into its sum while the import that covers them was arriving, and then fetched them again to subtract them. It added no other delta until the import had ended.

With these changes and the round's others, and nodes on unloaded machines, one run had an `overhead_s` of 17.2 against a limit of 12.2. The commit followed the last answer by 1.4 s. It does not separate the changes from the free cores.

| Not built | Why |
|---|---|
| The standby receives each payload in a healthy round | Half as many bytes again between regions, in every round. It saves no evaluation, which was the limit. |
| The standby evaluates every delta in a healthy round | It would fall behind just the same, since it has half of a region's cores. |

## 18 sites

`region-killed`, with real TCP. The round's 17.7 s, in one run on four shared cores, where a healthy round took 6.1:

| Step | Seconds |
|---|---|
| Until the loss | 0.4 |
| The election | 3.2 |
| Eleven payloads, over the link of 200 Mbit/s and 250 ms | 5.6 |
| Their audits, and the last verdict | 4.0 |
| **The standby fetches the reference deltas of the fills** | **2.4** |
| The result, the commit and the download | 2.1 |

Only the fills were the takeover's own work. A fill's term is known once most verdicts are, but whether a site needs one is known when the gates have weighed its delta, 2 to 4 s earlier. The blob is now read then.
Fetching all reference deltas at the takeover would use the idle link during the election, but a pool of 200 sites has 900 MB of them, and needs few.

The standby's wait for its sum and fills fell from 2.37 to 0.08 s, and the round from 17.7 to 15.7 s, in one run of each. **Alternated runs did not confirm a gain in `round_s`.** On 12 idle cores it was 15.4 and 18.7 s without the change, and 17.7 and 16.2 with it,
where healthy rounds took 4.2 to 5.3. The uploads after the election vary by more than the change saves. Our timeout cut off the third run of each, and the replay of all but one, which matched.

**The goal of 1.5 times is out of reach on these links.** It allows 3 s more than a healthy round, and the election alone takes that.
