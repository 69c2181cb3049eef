# A short fault left no failure margin for minutes

**Found by:** a model testing on separate machines (`separate-machines 5` of 0.5.0).

**How it showed.** With 400 sites in three regions, the status allowed no further failure for three rounds after a fault.

**Cause.** Not established. Repair fetched one blob at a time across regions, and paused four times as long under traffic.

**Status.** Open. Repair now fetches 16 blobs at a time from distant nodes, but nothing has measured it with 400 sites.

**Test.** None, since it is a duration. `ROUND_COUNT=60 benchmarks/cases/references/repair_time.py` exits with 1 on one machine: at 250 ms and with
continuous rounds, the nodes did not all report a complete repair within 40 s of the last shard.
