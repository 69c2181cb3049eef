# Publishing after three of seven nodes are lost

With 3 of 7 nodes frozen at the last of 1,000 receipts, release 0.2.0 published 26 s later. The target is 10 s. Sending the last audit
answer took a median of 17 s in such a run, which is a cost of the data path. This entry is about the rest: the waits in the round logic.

`python -m tests.deterministic node-loss FAULT` runs that round on the virtual clock, with 1,000 sites that arrive at 150 a second. It
assumes 0.15 s for an evaluation, 0.1 s for adding a delta again and up to 0.06 s for reading a blob, on 4 evaluator threads. It limits
threads, but not cores, links or disks. So it shows waits and imbalance, and its times are not those of a real pool.

Seconds from the fault to the last event of each kind, for seeds 0 to 2:

| Fault | Code | Answer | Verdict | Addition | Publication |
|---|---|---|---|---|---|
| Killed | Before | 1.4 to 1.8 | 3.4 to 4.4 | 5.2 to 5.3 | 5.5, 5.5, 5.6 |
| | After | 1.2 to 2.0 | 2.6 to 3.0 | 2.6 to 3.3 | 2.9, 3.5, 2.8 |
| Frozen | Before | 4.3 to 4.5 | 4.5 to 4.7 | 6.8 to 7.0 | 7.0, 7.1, 7.2 |
| | After | 3.9 to 4.1 | 4.2 to 4.4 | 4.4 to 4.6 | 4.8, 4.6, 4.8 |

The guess that audits were repeated was wrong: 1,000 deltas took 1,002 to 1,022 evaluations, before and after. No step waited for a dead
node beyond the 2 s in which it is detected. The time went to three other things, which were changed together:

| Cause | Change |
|---|---|
| The rebuild of the lost sums began 3 s after the detection, in case the nodes were only paused. | It begins after 0.25 s if every delta is saved or the deadline is within 5 s. Earlier in a round it still waits, because a node that returns costs a second pass. |
| The rebuild queued on the evaluators' threads, each of which it used on one core. | It has up to twice as many threads of its own. |
| A thread idled while it fetched a lost node's delta. And a node looked for its share only among the newest 64, which could all be a busy node's. | As many further tasks fetch such deltas, and they scan the whole queue. |

Adding a `full` delta again takes 24 ms of CPU time, without its fetch, and eight threads raised the process's peak memory by 150 MB.

With frozen nodes, the round now ends 0.7 s after the last answer, and the sites' failover is the limit.

On real processes, on one busy machine, with 70 `small` sites and 3 of 7 nodes frozen at the last uploaded byte, `overhead_s` was 4.7 s,
against 3.2 to 4.1 s without a fault (one run).

The publisher also allowed only 1 s of lag when it asked the nodes what their sums hold. That question waits for a rebuild in progress, so a
healthy node could be left out and its sum rebuilt too. It now has the tolerance of the other steps.

## The healthy path

A round that closes at its deadline read all slots again to seal them: 2.6 MB through etcd's JSON gateway for 1,000 deltas. A slot with a
verdict is final, so the publisher now lists only the keys, and reads the slots that its watch has not yet shown as decided.
The listing takes 17 to 22 ms of CPU time in etcd and its client, against 87 to 122 ms.

For 1,000 deltas, the publisher's other work takes these CPU times: 55 ms for the review, which overlaps the reduction, 10 ms for the
revision's header, 5 ms for the report and 14 ms for its proofs' root.

Two further costs showed on 7 local nodes, and remain. A node exports its stripes one at a time, which took 5 to 20 ms in all; where links
limit the exchange, the sending overlaps that. And the first exchange after a start took 0.4 s against 0.1 s later, probably because it
opens its connections.
