# Where the time goes

This is the table from before the speed work. [A second one](closing-at-full-size.md) follows it.

## The question for separate machines

With 400 `full` sites of 500 steps that load the nodes as daemons do, and five nodes in three regions: how far is a round from its limit, healthy and with the busiest region lost at peak? What do the sites and the nodes wait for?

One machine cannot answer this. The training needs 36,000 core-seconds within the deadline of 125 s, and the nodes alone need 40 cores. A run of 40 steps on 20 machines rehearses the scripts first.

## The run

One run of `benchmarks/workloads/regions/time-split.toml` on **4a5bf81a**, at full size, with a new seed. **The checker was clean, and the live replay matched.** [The full report](where-the-time-goes-report.md) has every table for every round.

- Five nodes (a, a, b, b, c) and 135 client machines, each a virtual machine with 8 AMD EPYC cores. The links are those of [the headline](headline.md#method), and a region's sites share its links.
- Each site has its own probes, polls and error reports, [as a daemon does](crowds-of-sites.md). The commit lacks the later change that makes an idle site probe less often.
- Rounds 1 and 2 are healthy, and round 1 is cold. In round 3, region a is paused 50.0 s after the opening, after 155 receipts, until after the round.
- **Other tenants took up to 5.3 of a machine's 8 cores,** and 3 to 4 of node 3's throughout. We did not choose the machines. That made 8 of 1,200 deltas late, so **no round closed before its deadline.** All others were accepted.
- The sites' files are in memory, so their time on disk is too low. The traffic passes tunnels, which cost a node up to a core. Spans were recorded in every worker; we did not measure what that costs.

## The table

Times are seconds. Three values are the times after the opening at which 50%, 90% and all of the sites had finished.

| | Round 1: healthy, cold | Round 2: healthy | Round 3: region a lost |
|---|---|---|---|
| **How long it took (and the limit)** | | | |
| `overhead_s` | **11.5** (6.8) | **6.9** (2.2) | **18.3** (13.3) |
| From the last answer, or the later close, until 95% hold the revision | 6.3 (2.2) | 6.9 (2.2) | 5.3 (2.8) |
| From the opening until then | 136 (85) | 132 (66) | 145 (74) |
| Accepted deltas | 399 | 397 | 396 |
| **Phases** | | | |
| Trained | 47, 72, 118 | 43, 63, 148 | 42, 61, 128 |
| Upload begun | 52, 75, 124 | 48, 70, 153 | 47, 68, 151 |
| Receipt | 56, 78, 124 | 51, 73, 118 | 61, 79, 126 |
| Audit answered | 59, 81, 130 | 54, 77, 121 | 68, 85, 139 |
| The long tail of the answers | 49 | 44 | 55 |
| Revision held | 133.3, 136.3, 138.8 | 129.5, 131.7, 154.2 | 143.0, 144.3, 152.2 |
| **Requests: median, and 99th percentile** | | | |
| Commitment | 0.19, 1.8 | 0.18, 1.7 | 0.88, **15.9** |
| Payload of 4.7 MB | 2.1, 13.8 | 1.9, 13.3 | 3.8, 17.6 |
| From its last byte to the receipt | 0.69, 2.5 | 0.52, 2.3 | 2.4, **10.8** |
| First answer, 0.2 MB | 0.47, 1.2 | 0.44, 1.2 | 1.2, 5.5 |
| Second answer, 24 kB | 0.26, 0.67 | 0.26, 0.53 | 0.58, 3.0 |
| Third answer, 2.4 MB | 1.0, 6.7 | 0.94, 6.7 | 2.8, 9.2 |
| Download of the update, 5.6 MB | 1.5, 5.1 | 1.8, 4.8 | 2.2, 5.0 |
| An etcd write during the uploads | 0.15, 0.93 | 0.15, 0.77 | 0.48, 3.9 |
| **The mean site, until 90% have answered** | 81 s | 77 s | 85 s |
| Computing: training, and audit answers | 61.0%, 0.5% | 60.1%, 0.4% | 53.6%, 0.4% |
| Sending | 3.5% | 3.8% | 3.4% |
| On disk, with the hashing of its weights | 0.4% | 0.4% | 0.4% |
| Waiting for the workload's delays and pauses | 5.8% | 6.2% | 5.9% |
| Waiting for a node's reply, failed requests included | 3.0% | 2.6% | **15.0%** |
| Waiting for the opening | 1.0% | 0.1% | 0.1% |
| Waiting for the other sites | 24.9% | 26.4% | 21.1% |
| **A checking node, from the first upload until 90% have answered** | 43 s; nodes 0 to 3 | 46 s; nodes 0 to 3 | 57 s; nodes 2 to 4 |
| Computing, in cores of 8: API workers | 0.5 to 1.1 | 0.5 to 1.0 | 0.6 to 1.0 |
| Core worker | 0.7 to 0.8 | 0.6 to 0.7 | 0.6 to 0.7 |
| etcd | 0.15 to 0.25 | 0.15 to 0.27 | 0.10 to 0.14 |
| Tunnels, kernel and the monitors | 0.4 to 1.0 | 0.6 to 1.1 | 0.5 to 0.8 |
| Idle, or taken by other tenants | 4.9 to 6.1 | 4.8 to 6.0 | 5.6 to 6.1 |
| Receiving, and sending, as the busiest node's share of 2.5 Gbit/s | 20%, 17% | 20%, 17% | 18%, 16% |
| Disk busy | 8% to 29% | 7% to 21% | 7% to 17% |
| **What a payload request waits for in its node, mean** | 2.7 s | 2.6 s | 4.2 s |
| The site's bytes | 2.03 | 2.10 | 1.66 |
| The peers' copies | 0.42 | 0.23 | **1.65** |
| etcd | 0.14 | 0.14 | 0.45 |
| An upload permit, in this request and in the commitment's | 0.01, 0.05 | 0.02, 0.02 | 0.31, **1.74** |
| Its own disk, and hashing | 0.05, 0.01 | 0.05, 0.01 | 0.05, 0.01 |
| An evaluation: computing, and reading its blobs | 0.26, 0.42 | 0.20, 0.10 | 0.24, 1.07 |
| **Why the last 39 sites answered last** | | | |
| A slower machine | 34 | 29 | 25 |
| The workload's arrival delay | 4 | 7 | 2 |
| A slow uplink | 1 | 3 | 7 |
| The fault: they waited for a commitment's reply | 0 | 0 | 5 |

No site had more work than another. A site's cause is the activity in which it exceeded the median site by the most. Training time follows the cores that other tenants took (correlation 0.86 to 0.90):
the median site's machine lost 0.2 to 0.3 cores, and those of the slowest tenth 2.6 to 2.9. The last sites to *hold* the revision have slow downlinks (a median of 18 to 30 Mbit/s), or were late, and still trained or delayed their upload when the round ended.

### How the limit is counted

Nodes and disks are infinitely fast, and the links keep their rates and round trips. Bytes, arrival delays and pauses are those of the run.

- **An audit** takes the site's answer bytes over its uplink, the round's shortest proving time, its pause, and three exchanges. Each exchange is the site's round trip plus that of a majority of the nodes.
- **The closing** takes two such majority round trips (0.14 s, or 0.5 s without region a), and the download. That is the longest of the 95th percentile's own downlink (2.1 s), all bytes over the nodes' links, and the lost region's bytes over its links.
- **`overhead_s`** is the closing, plus what remains after the close of the audits that began at the measured receipts: 4.6 s, 0 and 10.5 s.
- **The whole round** lets every site train as fast as the round's fastest (35, 28 and 26 s), and ends with the site whose delay, upload and audit take longest. It ignores that uploads share the links between regions.

## From the last answer until 95% hold the revision

Seconds after the last answer, or in round 2 after the deadline.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| The last verdict, or the close, is in etcd | 0.25 | 0.26 | 0.48 |
| Two regions have signed the result | 1.43 | 2.46 | 0.92 |
| The result is committed | 1.54 | 2.65 | 1.20 |
| Half of the sites have the log entry, and request the update | 1.65 | 2.76 | 1.46 |
| The checking nodes begin to send it | 1.6 to 1.7 | 2.7 to 2.8 | 1.4 to 1.5 |
| **Node 4, which checks nothing in a healthy round, begins** | **3.89** | **4.44** | |
| Half of the acknowledgements are at a node, and in etcd | 1.72, 2.58 | 2.83, 3.59 | 1.59, 2.65 |
| The revision is final: the first outcome | 2.62 | 3.99 | 3.16 |
| 50% hold the revision | 3.15 | 4.59 | 3.62 |
| **95% hold it** | **6.30** | **6.93** | **5.34** |
| The sites between the 90th and the 95th percentile | All 20 in region c | 19 in region c | All 20 in region a |
| Their download: network and node, own downlink, applying | 4.42, 0.05, 0.05 | 3.68, 0.31, 0.05 | 3.28, 0.24, 0.05 |
| Their wait for the finality | 0 | 0 | 0.01 |

The rehearsal (40 steps, 15 client machines, the same commit, clean and replayed) had 4.98 s when healthy, with the first download after 0.73 s, and 5.37 s without region a. Its `overhead_s` was 9.9 and 14.7.

## What follows for the speed work

The nodes are not busy, so giving them less to do gains nothing here. The tail belongs to slow client machines, which the pool cannot move. What the pool costs is coordination:

1. **In a healthy round, region c decides the 95th percentile, and its node lacks the update.** Each of its API workers waited 1.7 to 2.8 s for it, after the commit, while the checking nodes' links were full of downloads.
   Its 133 sites then need 2.4 s of that one node's link, while the other four nodes have finished. Sending it the update before the commit would remove about 2 s, and moving some of its sites about 1 s more.
2. **After the loss, all of region a's sites download over the link to region b.** Nodes 2 and 3 served 267 sites, and node 4 only its own 133. That link needs 3.0 s, and both of region a's links together would need 2.0.
3. **The publication waits for the slowest node of each region.** It took 0.7 s in round 3, but 1.3 and 2.4 s when a checking node had lost over 4 cores. The exchange of stripes then took up to 1.6 s instead of 0.1 to 0.2.
4. **After the loss, the link from b to c limits the uploads.** Payload copies took 420 to 480 of its 500 Mbit/s for 25 s, and 260 to 400 in the other direction (from `monitor.jsonl`). Receipts came at 6 to 10 a second instead of 18, and a site waited 12.7 s for nodes instead of 2.0.
   The election took 3 s, and in the next 25 s no two receipts were more than 3.0 s apart. The backlog was gone 40 s after the loss, so it did not reach `overhead_s`.
5. **`overhead_s` 18.3 misses the target of 12, and so does its limit of 13.3.** The last receipt was that of a straggler with 3 Mbit/s, 1.6 s after the deadline. Its audit took 13.0 s: a pause of 2.5 s, 6.8 s for 2.6 MB, and 3.7 s of round trips, proving and a repeated commitment.
   Only fewer answer bytes, or not waiting for such an audit, can lower that limit.
6. **Finality delays a region's mean site by at most 0.4 s, and the 95th percentile not at all.** An acknowledgement needs 0.8 to 1.1 s from a node to etcd while the downloads run, although they add only about 50 ms to the median round trip between nodes.
   Once the downloads end 2 s sooner, finality is the next limit.

**What does not matter at this size.** The daemons' polls and probes cost a node's API workers 0.10 to 0.18 cores while the sites trained. The publication, our earlier suspect, was the smaller part of every closing; the download took 4.0 to 4.7 s.

## Repeating it

Create the pool [as for any run on separate machines](../benchmarks/README.md#simulated-sites-on-separate-machines), set the workload's links between the machines, and put shard K in region K modulo 3.

```sh
workload=benchmarks/workloads/regions/time-split.toml hosts="host-a host-b host-c host-d host-e"
# On the host of node I
benchmarks/rounds/time_split/run_machine.sh $workload output HOST "$hosts" node node-I
# On client machine K, for K from 0 to 134
benchmarks/rounds/time_split/run_machine.sh $workload output HOST "$hosts" sites --credentials admin \
    --barrier client-0:7100 --shard-count 135 --shard-index K --processes 9 --replay live
# With each machine's output in runs/machine-N, the nodes first
python -m benchmarks.rounds.time_split.report $workload runs
```

It held 1,120 cores for 15 minutes. Once the last round has ended, only the nodes and shard 0 are needed; we then removed the links' limits, and the replay took about a minute.
`sitecustomize.py` names the traced functions, and a worker records no span if one has been renamed. Rehearse on one machine first.
