# A region's sums cross before the seal

## Problem

[The publication waited for the slowest node of each region](where-the-time-goes.md#what-follows-for-the-speed-work). With 400 sites, the exchange of stripes took 0.1 to 0.5 s, and up to 1.6 s beside a node that had lost half of its cores.
Each node needs its partner twice after the seal: for a stripe of its sum, and for a stripe of the update.

## Options

| Option | Result |
|---|---|
| The fast node fetches the whole sum at the seal | Not built. The slow node would pack and send twice as much, and that is its slow step. |
| Near the close, both nodes merge their sums and add every later delta | Not built. A node that has merged can no longer serve its own share, and a test of one node alone would contain its partner's errors. |
| **Each node sends its sum once that holds all of its saved deltas** | Chosen. Near the close the gates add a delta before its audit ends, so the sum is final while the last site answers. |

The export carries the hash of its deltas' measurements. At the seal, a node whose copy has the hash of its partner's accepted share encodes the whole update alone. Otherwise nothing changes: the nodes exchange stripes.
So a late refusal costs the gain and nothing else. The verdicts' checksums are checked as before.

## Measurements

`benchmarks.rounds.slow_checkers`: 8 `full` sites, and one core worker of each checking region runs 30% of the time. One pool on four cores of a shared machine had the change in its odd rounds. The checker was clean, and the replay matched.

| Seconds, in rounds 2 to 9 | Stripes | Sums before the seal |
|---|---|---|
| From the seal to the later of the two fast nodes' results | 0.98, 0.88, 0.63, 0.72 | 0.43, 0.34, 0.34, 0.36 |
| From the close until a majority has the agreed result | 1.23, 1.35, 1.04, 1.17 | 0.73, 0.80, 0.96, 0.74 |
| `overhead_s` | 4.68, 4.96, 4.68, 4.19 | 4.79, 4.12, 4.27, 3.68 |

**On 10 idle cores, `round_s` showed no gain,** in three alternated runs: 9.4 to 9.7 s without the change and 9.3 to 10.2 with it, and 9.0 to 9.5 either way without slow nodes. Our timeout ended those runs before they printed the stages or replayed.
With 400 sites on separate machines, every node of all six rounds had its partner's sum, and its update after 0.05 to 0.2 s. The commit followed the close by 0.27 s when healthy, and by 0.46 to 1.19 s under faults. That run had other changes too.

## Costs and limits

- Each node sends 41 MB instead of 20 within its region, again for each further straggler in the last seconds, and encodes the whole update: 33 CPU ms more.
- A round with fills does not use it, since their terms are known only at the seal. That is every pool below 256 sites, after its first round. Nor does a model above 64 million weights, for memory.
- The commit still needs the blobs on a majority: the fastest node of each region, and one more. That third node is now half of the wait above. A slow node could store the agreed report without finishing its own validation, which is not built.

## What failed

**A wrong node was no longer named if it was also slow.** Its stripe used to spoil its partner's result, so the leader saw a dispute. Now the partner is right, and the commit came before the wrong result.
The leader keeps its requests open after the commit, and names a node whose revision differs. It cannot compare the report, which a late node builds without the refused attempts. `tests/deterministic/test_sum_prefetch.py` found this.
