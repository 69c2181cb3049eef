# The memory, the time and the audit of the preset `large`

Figures are from 6 cores of a shared AMD EPYC with AVX-512, and from one run unless a range is given. A copy of the weights is 1.2 GB.

## A site

| Problem | Change |
|---|---|
| One thread by default, which needs 700 s of a deadline of 780 | A thread for each 34 million weights |
| The trace would take 7.7 GB of memory wherever that is available | Training and the trace together get at most 7 GB, so `large` answers from the disk |
| Mapped pages of the trace count as resident | The tensors are mapped again after each GiB, and the leaves are read |

`benchmarks/large/killed_site.py`, with 500 steps and the default schedule: the delta was saved after 145 and 159 s in two runs. The site was killed 10 s later, answered 29 and 28 s after its restart, and was accepted.
It peaked at 5.5 and 5.9 GB, and its files took 6.9 GB of the default 10. The caches get no space, because they leave twice a round's reserved size.

**One round was not enough of a test.** In a second, the site fitted its action map before it trained, on one thread: the delta took 480 s. A paused scoring job held a copy of the weights and a packed network, for a peak of 8.08 GB.
The fit and the scores now use the site's threads, and the fit drops its network before it pauses. A third run, which shared its cores with another benchmark, peaked at 7.42 GB, and took 338 s for that delta.
Its answers took 53 and 77 s, of a timeout of 80. So a site that has only about 3 of its cores needs a lower `site_core_count` at `pool init`.

Of the answers' 28 s, 15 train the unstored layers again, 3 unpack the tensors, 4 replay the strips and 2 hash the files. Hashing the segments in parallel gained about 1 s.
Storing the encoder's square layer too should save about 11 s, and would reserve 9.8 GB of the 10. That is calculated, and was not built.

## The schedule

`formats/schedule.py` takes a core to train 250 million weights times steps in a second, and to answer for 1,000 million. We measured 216 and 1,550, with the start of the process and the checks of the files.
A schedule is refused only if the stated site cannot keep it at those rates. A default or a suggestion allows four times the computation. `large` then gets a challenge timeout of 80 s, or 140 s for sites at 3 Mbit/s.

The default site has 100 Mbit/s, and not the slowest link of the target. At 3 Mbit/s, `pool init` would refuse short rounds of `full` on a local network, which work.

`pool init` had scaled the audit's counts for 500 steps whatever the recipe, and so refused its own defaults for a wide model with 4 steps. It now uses the requested steps.

## The audit

Refusals of 300, with 12 steps (`python -m benchmarks.large.detection`). A predictor decides each audit, and the real verifier repeats one refusal and one pass.

| False | `full` | `large`, 505 cells divided by size | **`large`, at least 97 in each large layer** |
|---|---|---|---|
| 64 units of the predictor | 123 | 144 | 146 |
| 64 units of the encoder | 129 | 218 | 227 |
| 0.5% of all weights | 206 | 284 | 280 |
| 1% of a predictor layer | 179 | 186 | 182 |
| 1% of an encoder layer | 191 | **45** | 192 |

We first raised only the total, which left the encoder's square layer 16 cells. `min_cells_per_layer` would have disclosed six times as many gradients of the first layer, and exceeded a site's limit. Hence the new count.
A fixed *number* of false weights in a predictor layer is still found less often, because that layer is six times as large.

## The cost for each weight

`python -m benchmarks.large.costs`, alternating the presets three times. Bytes and the site's time are for 500 steps.

| For each weight | `full` | `large` |
|---|---|---|
| Site: train, commit and answer, µs | 3.07 | 2.20 |
| Payload and answers, bits | 2.44 + 1.02 | 2.40 + 0.29 |
| Node: audit, gate and add, ns, at first | 2.9 to 3.7 | 3.4 to 4.8 |
| The same with kept buffers (8 steps) | 2.4 to 4.3 | 1.9 to 2.2 |
| Publication, ns (500 steps; 8 steps) | 13.7 to 15.1; 11.7 to 13.6 | 13.4 to 14.1; 12.2 to 14.3 |
| Update, bits (500 steps; 8 steps) | 2.13; 1.80 | 2.18; 1.59 |

The kernel's zeroing of fresh pages was 30% of an evaluation: the buffer pool kept 416 MB, and one evaluation uses 900. The pool now keeps up to half of the bytes in use, and gives them back before it touches new pages.

## A node

`benchmarks/workloads/regions/large.toml`: 12 sites with 8 steps, and 3 nodes in 3 regions, all on the same 6 cores. So few steps do not improve this genesis, and every round tried two halvings.

| Round | `overhead_s` | `publish_s` | `round_s` | Largest node, GB |
|---|---|---|---|---|
| Healthy, three rounds of two runs | 15.7 to 15.9 | 6.0 to 8.7 | 25.4 to 27.1 | 7.7 |
| Region a killed at half of the upload | 14.8 | 9.8 | 30.8 | 8.0 |

These runs precede the kept buffers and the collections below, and were not repeated. A node's figure is the sum of its processes' resident sets. All deltas were accepted, and no node logged a lagging peer.
In one run, sites were told for a few seconds to avoid two nodes; we did not find the cause. Without its halvings, a publication took 2.6 s: 0.6 to encode, 0.3 to apply, and 1.6 to validate.

**The base of an ended round stayed in memory**, on 2 of 6 nodes and rounds. We first suspected fragmentation, and `small` did not show it. A dump of the buffers found it unreachable but uncollected:
its last user had ended after the second of the two collections that follow a round. They now continue until the round's context is gone.
A halving needs a fifth copy of the weights, so the node first drops the fills.

With 12 sites, a standby reads the payloads. With many it imports a sum, for which the exporter can hold a copy of its sum and the export: up to 2.4 GB more. That was not measured, and the copy is now gone.

The sites of a machine share one file for each revision, which saves each 2.4 GB.

## One budget for a node's jobs

Evaluations, additions, fills and an export each had a limit of their own, or none. Together they could add about 5 GB to the base weights, the sum and the fills.

| Change | Saves, calculated |
|---|---|
| All jobs of the core worker share 1.25 GiB (`concurrency/memory_budget.py`). That is one evaluation and one addition of `large`, and limits nothing with `full`. | 1.8 GB |
| An export changes the node's own sum to the requested deltas, and the node then adds the others again. It used to copy the sum. | 1.2 GB |
| The export is dropped after 5 s, and not at the round's end | 0.6 GB |
| The fills are dropped before the new weights are allocated, and not only before a halving | 1.2 GB |

We did not measure them apart. With 3 nodes and 4 sites on one machine, where no sum is exported, the two checking nodes peaked at 6.6 to 6.7 GB both before and after: that is a halving.
The third peaked at 10.3 GB before and 9.6 after. The publication was slow on shared cores, so it was asked for a result too, and still computed when the round ended.
Its other processes then held about 2.4 GB, probably the new weights, which the maintenance worker and an API worker each fetch into memory. A fetch that streams to the disk would remove that. It is not built.

## 120 sites on separate machines

`benchmarks/workloads/regions/large-120.toml`, once, on the nodes, links and sources of [the headline](headline.md), with a clean checker and a matching replay. With 8 steps a payload has 59 MB, and the updates had 70 and 82.

| Round | Accepted | The last site's audit, s | `publish_s` | `distribution_s` | `overhead_s` | `round_s` | Between regions, GB | Nodes' memory, GB |
|---|---|---|---|---|---|---|---|---|
| Healthy | 120 | 20 | 8.4 | 23 | 51.9 | 276 | 13.6 | 4.8 to 5.6 |
| Region a loses its disks at the peak | 119 | 22 | 10.8 | 27 | 59.6 | 309 | 19.2 | 7.5 and 7.2 in region b, **8.6** on the standby |

The next site after the 95th percentile needed 6 to 7 s more. One honest delta of 8 steps got `validation_limit`.

- **The exporters kept 8 GB, and the standby missed it.** Its peak came with the import: 6.7 GB in the core worker, and 0.4 to 0.5 in each of three API workers. The 0.6 GB of parts and the waiting payloads are outside the budget.
- The import took 82 s from the takeover, for 18 deltas, because it shared the link of 500 Mbit/s with the uploads. It ended two minutes before the close.
- After the loss, receipts paused for up to 8.3 s. A minute later etcd had no quorum for 5 s, while that link was saturated.
- Before the fault, node 0 was voted slow, and its sites left it. Other tenants took 3.9 of its 8 cores then. No other node was excluded, so the earlier case on one machine remains unexplained.
- **Repair:** the two empty nodes returned after the round, and each had its 6.4 GB within 6 minutes, beside the replay's reads. The links between regions were unlimited after the first 40 s. They peaked at 2.3 and 1.8 GB, and the other nodes at 3.9. A repair during a round was not measured.

## 400 sites, extrapolated

This is calculated for 500 steps from the figures above and the target's links, and was not run. The nodes' disks had no room for more than about 120 sites.

| After the close | Healthy, s | Region a lost, s |
|---|---|---|
| The answers for a delta that was saved at the deadline | 27 | 27 |
| Their 11 MB, at 50 and at 3 Mbit/s | 2 to 29 | 2 to 29 |
| The publication, as measured with 120 sites | 8 | 11 |
| An update of 82 MB: at 19 Mbit/s, the downlink of the 95th percentile; or for region a's 133 sites over 2,000 Mbit/s | 34 | 44 |
| `overhead_s` | 71 to 98 | 84 to 111 |

So the goals of 75 and 90 hold only if the last site has a fast uplink, or if no site saves its delta just before the close. Our first estimate, 67 to 94, gave the publication 4 s and forgot the lost region's link.

## The two peaks above 8 GB

| Peak | Change | Effect |
|---|---|---|
| 9.6 GB: an API worker and the maintenance worker each fetched the new weights into memory | A copy of 128 MiB or more streams to the disk, and is hashed on its way (`storage/blobs/streamed_copies.py`). After any failure the old fetch runs, which tries each holder and the archive. | Copying 1.2 GB between two stores raised the process by 34 and 35 MiB instead of 1,175 and 1,165, alternated twice. That gives about 7.3 GB. |
| 8.6 GB: a standby held the six parts of an imported sum, and their join | The parts arrive in one buffer | 0.6 GB less by their sizes, which gives 8.0 |

**No whole node was measured again,** so both totals are calculated, and the second has no margin. Weights that no node has are still rebuilt in memory.
Counting the import in the jobs' budget would stop the evaluations for as long as it downloads, which was 82 s.
