# Congestion control for each path

## Problem

[BBR starved heartbeats on a saturated link in one data centre](saturation.md), so every bulk socket replaced it with CUBIC. Between regions that is the wrong choice: at 70 ms and 0.1% loss,
Mathis's bound for a loss-based flow is 0.8 MB/s. Healthy nodes flapped, and their degraded writes multiplied the bytes.

## Design

Each connected socket reads its own `tcpi_min_rtt`. From 25 ms between nodes, or 60 ms to a site, it selects BBR; below that it replaces BBR as before. That needs no setting and no health view, and
also works where the system's default is CUBIC, provided that BBR is allowed. The sites' threshold is higher because hundreds of them share a node's link, which is the case that BBR harmed.
We did not measure that case again, nor either threshold.

## Measurements

`benchmarks.rounds.region_rounds three-nodes-loss three-nodes --set participant_count=9`: `full`, three regions of one node, real TCP, all on four cores of a busy machine. A cell has each run's two rounds.
The nodes' CPU time is most of a round here, which hides part of what loss costs.

| Version | Loss | `round_s` | `ack_p99_s` | Between regions, MB | Suspicions |
|---|---|---|---|---|---|
| 0.4.0 | 0.1% | 30.5, 60.5 | 7.5, 31.6 | 785 (with the genesis), 668 | 10 |
| Limits that follow the link, with CUBIC everywhere | 0.1% | 18.3, 32.6 | 6.1, 11.3 | 106, 154 | 1 |
| **Also BBR on long paths** | 0.1% | 7.6, 5.9 | 1.4, 0.8 | 108, 96 | 0 |
| The same | None | 6.5, 5.6; 7.2, 3.8 | 1.1, 0.9; 1.3, 0.7 | 92, 90; 97, 84 | 0; 0 |
| An earlier commit, beside a test run | 0.1% | 11.6, 8.7 | 3.8, 3.0 | 99, 96 | 0 |
| The same | None | 12.0, 6.3 | 3.2, 1.1 | 99, 84 | 0 |

From the second row to the third, only the congestion control changes: a round takes a quarter of the time. The first row differs from the second also in placement and publication.
In the mean, loss costs 1.2 times the time and 1.09 times the bytes; single rounds range up to 1.5 and 1.18. The run with CUBIC shared its cores with other pools for part of its time.

Sites cross the lossy links too. With 0.4.0, their download of the genesis took minutes, so one run of it was all that we made.
