# With distant nodes, repair never reached the old rounds

**Found by:** a model testing the limits (`limits 2` of 0.5.0).

**How it showed.** Ten minutes after an empty disk, 227 of 261 rounds still lacked its shards.

**Cause.** Checks ran one at a time, newest first, and every minute the scrubber put the finished rounds ahead of the backlog again.

**Fix.** The scrubber's checks come last, in the order of their scheduling. With distant nodes, 16 rounds and 16 blobs are in progress at a time. [The
redesign](../needed-blobs.md) has the times.

**Test.** The first two tests of `tests/storage/blobs/test_repair_order.py`

**Cost.** Up to 128 MiB of buffers in the maintenance worker.

**At 2,500 rounds.** `ROUND_COUNT=2500 benchmarks/cases/references/repair_time.py` on `d24b7f4d`: three nodes and two sites with a tiny model build the rounds without a delay. Every link then gets a round trip of 250 ms, and one disk is emptied while rounds go on.
Each row is one run on a shared machine, and the first is of an earlier commit.

| Rounds | First shards | Rate | All shards |
|---|---|---|---|
| 250 | After 55 s | 0.9 rounds a second | After 341 s, during which 26 rounds ran |
| 2,500 | Within 45 s | 1.3 rounds a second | After 1,884 s, during which 140 rounds ran |

So ten times the age took 5.5 times as long. The nodes reported a complete repair 67 s later.
