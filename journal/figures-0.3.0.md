# The figures of release 0.3.0

The manual's pages on performance, sizing and faults as they stood before release 0.5.0. They were measured on release 0.3.0, unless a row names 0.2.0.
Release 0.4.0 made a round of 50 sites [46% longer](bugs/README.md#what-the-fixes-cost), and 0.5.0 changed uploads, finality and recovery.

## Performance

To close a round, the nodes save, audit, align and combine every delta, publish the revision and send it to the sites.
This page measures that on one machine. [sizing.md](../docs/sizing.md) has the figures on separate machines, and [audit.md](../docs/audit.md#cost)
the costs of training, answering and verifying.

### A round of 50 sites

The systems ran in turn, three times (0.2.0 twice), except Flower at 6 MB, which ran earlier. Each cell lists all runs, or their common value.

| System | `round_s` | `burst_s` | Node core-seconds a delta | Peak RSS a node, GB | Upload, MB | Download, MB |
|---|---|---|---|---|---|---|
| **Coframe 0.3.0** | **2.5, 2.8, 2.8** | 2.3, 2.4, 2.5 | 0.33, 0.35, 0.36 | 1.17, 1.13, 1.16 | 8.2 | 5.5 |
| Coframe 0.2.0 | 5.6, 5.3 | 5.2, 5.0 | 0.66, 0.62 | 2.15, 2.14 | 13.4 | 10.6 |
| Flower, 80 MB | 32.6, 14.3, 15.0 | 10.1, 5.5, 6.0 | 0.62, 0.38, 0.41 | 18.7, 18.3, 18.6 | 80 | 80 |
| Flower, 6 MB | 1.1, 0.9, 1.1 | 0.4 | 0.03, 0.02, 0.03 | 1.51, 1.50, 1.52 | 6 | 6 |

Flower 1.42 runs FedAvg on one server over gRPC, without TLS, persistence or audit, and its clients compute nothing. Its round is the
model's download, the upload and the average; its `burst_s` covers the last two. At 6 MB, the size of a Coframe payload, it averages 1.5
million weights instead of 20 million, and is about 2.6 times as fast as Coframe.

#### Method

`round_s` runs from the moment all sites start to upload until they all hold the verified revision. `burst_s` ends when the revision is
published ([definitions](../docs/simulation.md#figures)). Core-seconds count all node processes during `round_s`, which excludes the sites' training time.

Each site trains its own delta of the `full` preset (20.5 million weights) for 40 steps, and uploads it to one of 3 nodes, with TLS and the
default audit, gates and durability. The second round is reported. Every delta was accepted. The 0.3.0 runs were replayed and matched;
0.2.0 ran without replay.

The machine is an AMD EPYC with 32 virtual CPUs, AVX2 and one virtual disk, on a shared host. **The three nodes and all sites share 16 of those CPUs**,
and use 52 GB of memory.

```sh
python3 -m venv flower-venv && flower-venv/bin/pip install flwr==1.42.0 psutil
FLWR_TELEMETRY_ENABLED=0 taskset -c 0-15 python benchmarks/rounds/close_round.py burst --sites 50 \
    --flower flower-venv/bin/python --coframe 0.2.0=coframe-0.2.0/.venv/bin/coframe
```

The command prints one JSON line a run. `--flower` and `--coframe` are optional.
[The journal](round-benchmarks.md) has the commits and earlier releases.

#### Where the time goes

The round is limited by CPU, and the sites use half of it. Core-seconds a delta during `round_s`:

| Processes | 0.3.0 | 0.2.0 |
|---|---|---|
| Sites: upload, answer the audit, apply the update | 0.33 to 0.36 | 0.84 to 0.86 |
| Core workers, and 0.2.0's audit processes: audit, gates, sum, publication | 0.20 to 0.22 | 0.41 to 0.43 |
| API workers: receive, hash, replicate, write | 0.09 to 0.10 | 0.16 to 0.18 |
| etcd | 0.03 | 0.05 |

The last receipt arrives after 0.9 to 1.2 s. Publication takes 0.3 s after the last verdict, and distribution another 0.3 s. A site's
answers take longer with more local steps, so a round of 500 steps closes later than these.

#### Roofline

`benchmarks/rounds/roofline.py` measures the limits before each run, with all 16 CPUs at once.

| Resource | Limit | Work for each delta |
|---|---|---|
| Disk, direct write and fsync | 2.6 to 2.7 GB/s | 12 MB |
| Loopback TCP | 8.8 to 10.7 GB/s | 8 MB from the site, 8 MB between nodes |
| AES-GCM | 29 to 30 GB/s | Those bytes, at both ends |
| BLAKE3 | 33 to 36 GB/s | The upload and the audit's masks |
| Memory copy | 27 to 31 GB/s | The 82 MB sum and the audited activations |
| int16 matrix product | 695 to 796 GMAC/s | Probes, validation and audited strips |

Each node also applies, hashes, validates and stores the revision. The disk needs 0.3 s for this work, and the CPUs **0.9 to 1.0 s**, a
third of it for the sites. `burst_s` is 2.4 to 2.8 times that roofline.

### Bytes

MB a site and round, with 500 steps. Each row is the second round of one run with 3 sites and 5 nodes
(`close_round.py burst --sites 3 --set quorum=2 --set node_count=5 --set local_steps=500`).

| Preset | Payload | Upload, audit included | Download | Stored on all nodes |
|---|---|---|---|---|
| `full` | 5.92 | 8.51 | 5.61 | 14.2 |
| `full`, with the [coarser rounding](../docs/learning.md#rounding) of pools of 100 sites or more | 4.55 | 7.15 | 5.63 | 11.9 |
| `small` | 0.14 | 2.36 | 0.08 | 4.0 |

## Sizing

Whole rounds on separate machines, healthy and degraded, and the hardware for a pool. The nodes' links limit both the uploads
and the downloads.

### Method

Every site trains the `full` preset, and all start to upload at the same moment. TLS is on, and the default audit and gates ran. In every
run each delta was accepted, and the history had no violation. The runs marked † were replayed, and they matched.

Each node is a virtual machine with 8 AMD EPYC cores (AVX-512) and 32 GB of memory. The sites run on 51 such machines, or on 17 for a slow node.
The links are tunnels that use the machines' own cores, and carry 300 to 480 MB/s into a node. The machines' speeds differ by up to a
factor of two, so each cell lists every run. [The journal](separate-machines.md) gives each run's commit,
and runs before the last changes to the upload order, among them a round of 15.0 s. Rows marked ‡ predate the smaller memory use and the faster verifier.

### A round of 500 steps

400 sites with a core each, and 5 nodes. The two releases alternated on the same machines.

| Links | Release | `round_s` | `overhead_s` | Upload a delta, MB | Core-seconds a delta | Largest node's RSS, GB |
|---|---|---|---|---|---|---|
| Even | 0.3.0 | 9.5†, 9.2† | 2.8, 3.2 | 7.4 | 0.39, 0.40 | 1.6 |
| Even | 0.2.0 | 30.0, 26.8, 27.2 | 23.1, 21.1, 21.0 | 14.8 | 0.97, 0.89, 0.84 | 2.5 to 2.7 |
| Uneven | 0.3.0 | 48.9† | 8.0 | 7.8 | 0.64 | 1.7 |
| Uneven, on other machines | 0.2.0 | 77.8, 80.1, 79.3 | 32.9, 34.3, 33.0 | 15.4 to 16.2 | | |

Core-seconds count all node processes during `round_s`. RSS is summed over a node's processes, so shared pages count several times.
Of 0.3.0's even round, the receipts take 5.7 s, the last answers 0.9, the last evaluations 0.6, publication 0.7 and the downloads 1.4.
Since 0.4.0 a node runs each delta's gates twice, which takes 1.5 to 1.75 times the CPU time for an evaluation. The two runs use different cores, which costs a node with 2 to 5 cores another 10 to 20% of its CPU time. These figures predate that.
Plain TCP needs about 7 s for the uploads and their copies, by the rates of `machine_limits.py` on other machines of this kind.

*Uneven* means uplinks from 3 to 1,000 Mbit/s, 30% stragglers, and node 0 killed after 160 receipts. The sites' own links and answers
(`link_floor.py`) need 6.7 s of 0.3.0's `overhead_s`.

### More sites

7 nodes, 40 steps.

| Sites | `burst_s` | `round_s` |
|---|---|---|
| 1,000‡ | 18.0, 18.4, 21.5† | 21.2, 22.4, 24.9 |
| 2,000‡ | 29.5, 32.1 | 37.9, 40.9 |
| 4,000‡ | 57.6 | 74.3 |

On one loaded machine, 4,000 `small` sites cost 3 nodes 0.26, 0.25 and 0.24 core-seconds each, and 400 sites 0.24, 0.21 and 0.26 (`benchmarks/workloads/small-4000.toml`, alternated, not replayed).
The bytes a site differ by less than 1%. A node needs about 0.3 MB more memory for each site that uploads to it.

### A slow or lost node

400 sites on 5 nodes, 40 steps. The condition applies to node 0, which would otherwise publish, and starts before the burst. A healthy node needs
about 120 MiB/s from its disk and 1,600 Mbit/s from its link.

| Node 0 | `burst_s` | `ack_p99_s` | Upload a delta, MB |
|---|---|---|---|
| Healthy | 7.0, 7.1, 8.7† | 1.0 to 1.3 | 7.1 |
| Healthy, and every write waits for all nodes | 7.3, 8.9 | 1.1, 1.4 | 7.1 |
| Disk at 12 MiB/s | 11.8 | 5.2 | 7.1 |
| Link at 800 Mbit/s | 10.9 | 2.7 | 7.1 |
| Link at 160 Mbit/s | 14.0 | 4.4 | 7.3 |
| 2 of its 8 cores | 12.5 | 2.7 | 7.1 |
| Healthy, 200 sites with exact deltas | 32.5 | 19.4 | 84.0 |
| The same with a disk at 18 MiB/s | 66.5 | 38.8 | 89.0 |
| Healthy‡ | 10.5, 11.0, 10.9, 9.8 | 2.8 to 4.3 | 7.1 |
| Disk at 60 or 1 MiB/s‡ | 12.7, 13.9 | 4.0, 5.9 | 7.1 |
| Link at 16 Mbit/s‡ | 15.0 | 4.8 | 7.1 |
| Loses 2% of the packets that it sends‡ | 10.4 | 5.7 | 7.1 |
| Pauses for 3 s in every 12 s‡ | 13.1† | 4.6 | 7.1 |

The protection costs healthy nodes no stored bytes with compact deltas. While one node is slow, the others need up to 1.9 GB of memory, or 3.2 GB with exact deltas.

With the uploads spread over 20 s, `ack_p99_s` is 0.5 (one run‡). It is 1.0†, 0.6 and 0.8 if node 0 is killed after 160 receipts, and 1.6, 1.6 and 1.3 if it is frozen.

With 3 of 7 nodes lost at the last of 1,000 receipts‡, the revision was published 9.3 s later (killed), and 6.9† and 9.2 s later (frozen).

### A pool after 2,000 rounds

`python -m benchmarks.faults.long_running_pool DIRECTORY` runs 3 `small` sites on 3 nodes, with a directory as the archive and a `capacity_bytes` of 59 MB.
That is the genesis, the assets, two rounds, the free room for a round after a failure, the reports' share and the reserve.
One run shared a 32-core AMD EPYC machine with other work, and took 26 minutes. Every delta got its receipt, and the longest round took 9.6 s.
A backup of 500 rounds and a matching replay of 1,001 ran meanwhile.

| On node 0, MB | Round 100 | Round 1,000 | Round 2,000 |
|---|---|---|---|
| Assets and reports | 28.0 | 28.3 | 28.2 |
| Revisions | 1.8 | 3.0 | 3.0 |
| Submissions | 5.2 | 10.4 | 9.4 |
| etcd's database and snapshots | 1.8 | 5.4 | 9.6 |
| etcd's logs | 192 | 256 | 256 |
| The dashboard's cache | 0.1 | 0.8 | 1.6 |

## Fault results

These runs shared one 32-core AMD EPYC machine with other work, at a load average of 20 to 100. TLS was on.
[Sizing](../docs/sizing.md) has runs on separate machines, and [Timing](../docs/timing.md) the rules by which nodes react.

### The promises

`python -m benchmarks.promise_check` records what the sites send and receive, and checks that record without the product's code.
[The journal](promise-check.md) has the commands, the commits and the failures that earlier runs found. Sites train the `small` preset, and
straggle, resubmit and forge. No run had a violation, and each replayed to the same hashes.

| Run | Nodes | Faults | Honest deltas accepted |
|---|---|---|---|
| `campaign restarts` | 3, 7 | A minority loses its disks at a step of a restart | 360 of 360 |
| `campaign resizing` | 3 to 5 and back | The same during a change of the nodes | 180 of 180 |
| `campaign margins` | 3 to 5 and back | Restarts, then as many lost disks as `pool status` allows | 240 of 240 |
| `campaign upgrade` | 3 | Lost disks among nodes of 0.2.0 and 0.3.0 | 195 of 195 |
| `campaign pairs` | 5 | Two of: slow link, partition, pause, lost disk | 154 of 154 |
| `campaign links` | 7 | Three nodes at 0.1 MB/s, or cut off | 294 of 294, in three runs |
| `double-faults.toml` | 5 | Also slow, full and rolled-back disks | 126 of 126 |
| `default-schedule.toml`, `full` | 3 | The leader dies while sites at 3 Mbit/s upload or answer at the deadline | 8 of 8 |

The last four keep a schedule: no opening was more than 0.9 s late. `fault_campaign.py crash-points` kills a node at each of 18
points, on 3 and on 5 nodes; all 36 rounds published.

### Failover

`benchmarks/faults/fault_campaign.py failover --action ACTION --target TARGET --seed N` sends 40 `full` deltas to 3 nodes within 12 s, on 8 cores.
The fault comes after half of the bytes, and outlasts the round. Each cell has seeds 1 to 3, in seconds. Every delta was accepted. The load average was 20 to 55.

| Fault | Longest gap between receipts | `ack_p99_s` | `burst_s` |
|---|---|---|---|
| None (the worst of four runs) | 0.9, 1.6, 2.0 | 0.2, 0.2, 0.4 | 13.9, 13.1, 13.2 |
| `kill leader` | 1.4, 1.1, 1.2 | 0.1, 0.2, 0.6 | 12.8, 12.9, 12.3 |
| `kill etcd_leader` | 1.4, 1.1, 1.2 | 0.9, 0.3, 0.7 | 12.6, 13.1, 12.3 |
| `pause leader` | 1.7, 1.6, 1.2 | 1.1, 1.1, 1.2 | 12.6, 12.7, 12.1 |
| `pause etcd_leader` | 1.4, 1.6, 1.2 | 1.1, 1.0, 0.9 | 12.6, 12.7, 12.0 |

The nodes are not saturated, and most gaps come from random arrivals.

### Limits

- A killed process keeps its page cache. [Power loss](separate-machines.md#power-loss-and-changes-of-the-node-count) was tested on separate machines.
- A slow link on etcd's leader delays all metadata requests until the leadership has moved, for up to 9 s.
- While three of seven nodes become slow, an upload can take 13 s.
- A node whose processes twice stall for 2 s counts as flapping, and gets no work for 30 s.

## Learning, detection and deltas

These were in the manual until release 0.5.0, and were not measured again. [The refusal rates](audit-detection.md) and [what a delta discloses](privacy-measurements.md) have their own entries.

### Honest sites

On release 0.3.0, 20 sites had 1,024 to 16,384 transitions, 6 of them in their own rotated or reflected frame. Each cell is one seed's ratios on 32 unseen warehouses, and its planning.

| Revision | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 0 | 0.547 / 0.459, 91% / 66% | 0.543 / 0.451, 91% / 63% | 0.545 / 0.456, 92% / 61% |
| 22 | 0.361 / 0.329, 97% / 77% | 0.357 / 0.329, 96% / 76% | 0.368 / 0.340, 97% / 76% |
| 32 | 0.352 / 0.324, 97% / 75% | 0.346 / 0.321, 96% / 75% | 0.359 / 0.334, 96% / 75% |
| 150 | 0.332 / 0.310, 96% / 79% | 0.327 / 0.308, 96% / 74% | 0.336 / 0.319, 96% / 76% |

No delta was refused, and no round skipped or reverted.

`full` goes from 0.629 / 0.513 to 0.365 / 0.349 in 5 rounds of 4 sites, on one seed.

### Rounding

A `full` update has 5.5 to 5.8 MB. A pool created for 100 sites or more has a `recipe.rounding_step` of 4 in place of 2.5, which cuts a payload from 5.8 to 4.5 MB.
One round of 64 sites then kept 99% to 101% of its improvement (three round seeds). A step of 5 biases the deltas, and kept 95% at 5 steps.

### Real logs

Six episodes of a Unitree G1: two are public, three sites hold one each, and one is held out. Each cell has four seeds, and gives the
held-out 1-step ratio after 90 rounds. Ridge regression has all sites' data, and the penalty that suits the held-out episode.

| Split | Release 0.4.0 | Ridge |
|---|---|---|
| 1 | 0.540, 0.544, 0.529, 0.459 | 0.587 |
| 2 | 0.656, 0.396, 0.554, 0.371 | 0.665 |
| 3 | 0.352, 0.612, 0.430, 0.431 | 0.586 |

**Such trial pools can get worse unnoticed.** Each site overfits its one episode, far below the [default minimum](../docs/privacy.md), and one withheld episode shows only
large regressions. With 30 episodes a site (10,000 transitions), split 2 ends at 0.125 to 0.134 after 40 rounds, within 0.01 of its lowest.

If a fourth site trains on the public validation set for five rounds, that pool averages 0.131, and split 1 keeps 91%, 99% and **79%** of its improvement after 45 rounds.

### Detection

Each number is the refusals in 300 challenges of one forged run, with 500 steps of `small` or 40 of `full`, for the variant that was refused least often.
The checks are evaluated in the clear, and the real verifier repeats a sample. All but the last row were measured on release 0.3.0, and [the journal](audit-detection.md) has every variant.

| Forgery | `small` | `full` |
|---|---|---|
| The whole delta: replaced, steered, a jump in one step, or wrong starting weights | 300 | 300 |
| The delta × 0.9, or + 10% noise | 253 | 299 |
| 2% of the weights, every gradient chosen | 289 | 293 |
| 2% of the weights negated, with few false gradients | 131 | 147 |
| The same, with the fewest, and a valid step with large gradients as a decoy | 11 | |
| One example row in 2% of the steps, or all rows in one step | 299 | 300 |
| One tensor in one step × 16 | 299 | 300 |
| The same, with decoys in the next 16 steps | 20 | |
| One tensor in one step, negated or + 2⁻¹⁰ | 13 | 163 |
| Copied steps, stale weights, random gradients or an omitted loss term, in 25% of the steps | 300 | 298 |
| A matmul's output halved in 25% of the steps | 299 | 37 |
| 2% of the units of one hidden layer, in every step | 133 | 131 |
| One false hidden unit or mixture entry, in every step | 72 | 3 |
| One cell of each strip of one matmul, within the range limits | 61 | 1 |
| 16 false biases | | 0 |

![Refusals against the share of forged steps](../docs/images/audit-detection.png)

That release's verifier refused 0 of 10,000 honest audits of `small`, and 0 of 100 of `full`.

### Frames in a delta

Three decoders propose frames. *Units* inverts the weight change of single units, *autoencoder* encodes and decodes public frames repeatedly with the
trained weights, and *histories* searches for the transitions that best explain the audit's gradients. A proposal matches a frame if their centered pixels
correlate above 0.9. Realistic images also match unused episodes, so only an excess of training matches is a leak. Each cell is
training / unused matches in synthetic warehouses over three seeds, and is bold above two standard errors. A paired row trains on both
halves of a site's episodes in turn, which is more sensitive.

| Model and transitions a site | Deltas | Units | Autoencoder | Histories |
|---|---|---|---|---|
| `full`, 32,000, one base revision | 6 | 0 / 0 | 154 / 117 | 1,834 / 1,836 |
| `small`, 32,000 | 48 | 0 / 0 | 972 / 963 | 13,887 / 14,023 |
| `small`, 128,000, paired | 96 | | 1,827 / 1,833 | |
| `small`, 32,000, paired | 96 | 0 / 0 | **548 / 506** | |
| `small`, 128, paired | 96 | 0 / 0 | **497 / 0** | |

At the default minimum the matches show no excess, but the proposals' mean correlation is still 0.0002 higher with training frames. The minimum
dilutes memorization: a round learns as much about the 32,000 transitions that it draws, and its floor plan shows equally well. `full` was not measured at 128,000.
On real logs of a Unitree G1 no proposal matches. They are measurably closer to the training frames at 1,300 transitions, and not at 27,700.

### Floor plans and membership

Ridge regression on the `small` deltas of 600 simulated warehouses predicts which pixels of another warehouse hold a shelf. The median area under
the ROC curve (AUC) is 0.74 without a delta and **1.00 with one**. It is 0.92, 0.85 and 0.77 with the mean of 4, 10 and 100 deltas.

A delta also lowers the error on its training episodes more than on others of the same warehouse. On five sites, that test has an AUC of at least 0.995 with
1,024 transitions, 0.66 to 0.75 with 8,192, and 0.54 to 0.56 with 32,000.
