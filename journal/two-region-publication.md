# The close of a round in two regions

## Problem

1. **One node could decide the model.** Each node encoded a stripe from every node's partial sum, and a neighbour repeated the encoding. Nothing repeated a partial sum, and the verdicts' checksum has a key that every node knows.
   One node wrote the review and the report, twice on its own cores.
2. **The close was slow across regions:** 5 to 7 s in release 0.4.0. Each node fetched two dense stripes from every other, after a chain of requests: the seal, `/contributors`, `/revision`, `/sum-stripe`, `/update-stripe`, the report's
   replication and the commit.
3. **It had regressed in one data centre,** from 0.5 to 1.1 to 1.4 s, and nobody had profiled it. The stage times of 10 `full` sites on 4 cores showed why: the [fills](steady-shares.md) took 0.2 to 0.4 s, and the encoding 0.3 to 0.8 s.
   Each of a node's three encodings packed the fills again, and built a dense sum for the weight cap.

## Options

Only the chosen rows were built. [The format page](../docs/formats/publication.md) has the rules.

| Question | Option | Result |
|---|---|---|
| Who checks the sum | Stripes over all nodes, and a checksum under a secret key for each delta | Dense sums still cross every link, and the review and the report still need a second author. |
| | **Each of two regions runs the whole close** | Chosen. The regions already hold every delta for [their verdicts](../docs/formats/verdicts.md), so they exchange only signatures. The cost: with three nodes, two encode the whole update instead of three a third each. |
| Who starts it | The leader's request | It arrives half a round trip late. |
| | **Each node, at its own view of the seal** | Chosen. Equal plans share one computation, which also replaced the rule by which a second leader joined an attempt. A round in which every site has a verdict starts before its close has committed. |
| The report | The leader builds and replicates it | A second region must then rebuild it anyway. |
| | **Every checking node builds and stores it** | Chosen. The salt had to become deterministic. No write crosses a region, unless the checking nodes are no majority. |
| Which node of a region is wrong | Name both | It accuses a healthy machine. |
| | Compare the stripes with the agreed update | A wrong partial sum damages every stripe. |
| | **Each computes the result alone** | Chosen. It needs no new computation, only a plan of one node, and it can end the dispute without a third region. |
| A wrong node outside the checking regions | **It applies the update, and reports the weights' hash** | Chosen. It needs those weights anyway, and 5 MB then cross the link instead of 82. |
| Taking over a sum | Read every payload | 2.4 GB for 400 sites: 96 s at 200 Mbit/s. It remains the fallback. |
| | The lost region's periodic hashes of its sum | Two regions never hold the same set of deltas at the same time, and a hash cannot be adjusted. |
| | A secret checksum in each verdict | One more pass over each delta, and keys for each pair of regions. |
| | **The standby polls for a linear checksum under its own key** | Chosen. One pass over the sum for at least 16 deltas. The survivor adjusts a copy to the polled set, because it holds those payloads. |

## Roofline

| Stage, for `full` | CPU ms on one node |
|---|---|
| Fills of two earlier updates and the base, if the round has any | 46 |
| Encoding | 66 |
| Applying the update, and validating it twice: the result check and the update's effect | 209 |
| Hashing the weights | 15 |

That is 0.34 core-seconds (`benchmarks/rounds/aggregation_cost.py`; the hash is from BLAKE3's rate): 0.04 s on a node's own 8 cores, and 0.17 s when two nodes share 4. The 82 MB write runs beside the validation.

Across regions, the serial steps after the last verdict's commit are: its watch (half a round trip between the checking regions), the reply with the signatures (half), and the commit (one or two, by the position of etcd's leader).
The close's own commit and the read of the refused attempts overlap with the computation. Finality then needs the sites' acknowledgments and two more commits. With 70 ms between the checking regions, that is about 0.5 s.

## Measurements

All nodes and sites shared 4 cores of a busy machine. Sites trained 4 steps. Each cell lists the rounds of one run. Every run with this design matched its replay. The runs did not alternate three times, so small differences mean nothing.

| Pool | Step | `publish_s` | `round_s` |
|---|---|---|---|
| 3 nodes, 10 sites | Before | 1.59, 1.49, 0.91, 1.52 | 2.5 to 3.4 |
| | Two regions compute the result. Each still added the other's deltas at the close. | 0.60, 1.23, 1.06, 1.22 | 2.7 to 3.1 |
| | Sums per region, encoding in place, streamed corrections, and fills at each verdict | 0.47, 1.15, 0.67, 0.72 | 2.5 to 3.3 |
| 3 nodes, 24 sites | Release 0.4.0 | 0.66, 0.55, 0.99, 0.47 | 3.5 to 4.0 |
| | With the quadratic fills below | 0.47, 1.33, 0.52, 1.03 | 4.3 to 6.1 |
| | **Without them** | **0.39, 0.45, 0.55, 0.61** | 4.2 to 4.7 |
| 2 + 2 + 1 nodes, real TCP, 18 sites | **Final** | **1.20, 1.28, 1.21** | 8.3, 6.5, 5.4 |

In the 24-site run, the nodes needed 0.30 to 0.32 s from the seal to the commit, near twice the roofline for shared cores. The rest is finality, during which the sites download and apply the update on the same cores.
The goal of 0.2 s was missed here, and not measured on cores of the nodes' own. `round_s` is longer than 0.4.0's. Across regions, 0.4.0 had 5 to 7 s on 10 cores; it was not run again for this entry.

| One change alone | Before | After |
|---|---|---|
| Encoding without the export of the node's own sum, wall ms | 14 + 28 | 22 |
| A fill from an earlier update, decoded chunk by chunk, ms | 28 | 18 |
| The review of 400, 4,000 and 8,192 sites, against at most 512 organizations, CPU s | 0.01, 0.64, 2.5 | 0.01, 0.12, 0.31 |

The sample changed no agreement by more than 0.006, where the smallest margin is 0.16.

### Region a is killed at the seal

48 sites, in the third round. The standby's link to the survivor has 200 Mbit/s and 250 ms.

| Step | The standby's sum and fills, s | What it fetched | `round_s` | The healthy round before |
|---|---|---|---|---|
| Each surviving node sends its sum | 4.6 | 82 MB of sums | 24.0 | 28.5, with 33 fills |
| One sum; polls wait for 16 verdicts | 13.0, of which 6 without etcd | Every payload: no poll had run | 25.9 | 14.0 |
| **Polls wait for 16 saved deltas** | 9.9 | 41 MB for 38 deltas, 10 payloads and 20 fills | 23.6 | 14.8 |

The last row is 1.59 times a healthy round, against a goal of 1.5. By their sizes these are about 215 MB, or 8.6 s on that link, and the fills are more than half of them. They could be imported and checked like the deltas.
A pool of 256 sites or more has no fills. 400 sites were not run; the imported sum does not grow with them, except from 2 to 3 bytes a weight.

## What failed, and wrong guesses

- **Adding fills at each verdict was quadratic at first.** When the fills exceed their limit, each verdict changes every factor, and the node subtracted and added all of them again: 36 reads for 6 sites.
  We had assumed about 4 fills among 20 sites. With 4 training steps the gates' weights vary so much that a round had 4, 18 or 20 among 24.
- Running the two validations at the same time gained nothing on 4 cores (68 and 69 ms), and was dropped.
- The standby first polled after 16 *verdicts*. In a burst, most verdicts arrive in the last 2 s, although the sums have held their deltas for longer.
- The standby first tried one source. After a loss that it had not noticed yet, that was the lost region, and it read all payloads. A deterministic test found this.
- A node that finishes after the commit finds no refused attempts, and builds another report. The leader therefore names nodes only after reading that the round has not ended.
- A leader could have put another region's node into a plan, and so obtained two regions' signatures on one region's stripe. Nodes refuse such a plan.
- A full disk first voided a node's result, so the third region rebuilt the sum for nothing. The reply now says separately whether the blobs are stored.

## A pool of one region

The first version dropped 0.4.0's second encoding of each stripe, and a node only repeated its own on other cores. With `wrong_sum` on one of three nodes of one region, the wrong revision was published.
The fills had the same gap: every node of 0.4.0 added all of them, and now one node added each.

| Option | Result |
|---|---|
| Split the region into two teams that act as regions | Not built. Each delta would be added twice, and the verdicts' rules would change too. |
| Each node applies its own encoding of the preceding stripe, and the results are compared | Not built. Three of five nodes then agree on the wrong stripe, so all must answer, and one hung disk stops the round. |
| After a difference, each node computes the result alone | Not built. Every node reads every payload, to learn what the digests usually show. |
| **The next node encodes each stripe, in place of the repetition** | Chosen. A node still encodes two stripes, where 0.4.0 encoded three. It fetches two stripes of each sum, as 0.4.0 did. |
| **The next node computes each fill's checksum, in place of the repetition** | Chosen. Only the total of the checksums is compared, so no message changes. Two nodes read each fill's blob. |

A node that always errs differs from both neighbours, which names it. An error in one stripe or in the fills names nobody, and the director's smaller subsets find a plan without it. Pools of several regions do no more work. No time was measured.

**What failed:** with one node down and one wrong, the round still waited after the third had returned, because a round keeps its checking nodes. A deterministic test found this. The director now adds such nodes.

## Not done

- **The weights are still written before the commit.** The write took about as long as the validation beside it (0.08 to 0.16 s against 0.09 to 0.17). Without it, every reader of weights would need to rebuild them from the update.
- Sites start their download at the commit's log entry, and not during the check. The other nodes start theirs at the first region's result.
- A standby of several nodes reads the payloads, and every standby reads the fills' payloads only once it takes over.
- In a pool of one region, an error that both evaluations of a delta repeat still passes, as in 0.4.0.

## Size

`reducer.py`, `director.py`, `publisher.py`, `ending.py` and `fills.py` had 827 lines. They now have 909, and `result_builder.py`, `result_copier.py`, `agreement.py`, `seal.py` and `sum_transfer.py` add 597.

## All changes together, across regions

e7c1c498 alternated with 0.4.0 on an idle machine of 32 virtual CPUs, with the workload `burst` and real TCP. All 36 deltas of each run were accepted, the checker was clean, and the replay matched.

| Release and round | `round_s` | `publish_s` | `overhead_s` | Between regions, MB |
|---|---|---|---|---|
| 0.4.0, first | 26.5, 21.0, 21.2 | 6.4, 6.4, 6.4 | 19.7, 15.1, 15.4 | 1,727 to 1,987 |
| e7c1c498, first | 8.2, 7.0, 7.7 | 1.15, 0.96, 0.98 | 5.1, 4.5, 5.0 | 177 to 186 |
| 0.4.0, second | 19.1, 17.4, 21.7 | 3.5, 4.1, 4.4 | 13.5, 12.1, 16.8 | 680 to 756 |
| e7c1c498, second | 4.8, 5.2, 5.3 | 1.15, 1.06, 1.19 | 2.9, 4.0, 4.0 | 157 to 169 |

A second round takes 24% to 30% of 0.4.0's time, and a first one 31% to 36%, against the goal of a third.
