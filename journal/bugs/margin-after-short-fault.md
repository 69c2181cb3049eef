# A short fault left no failure margin for minutes

**Found by:** a model testing on separate machines (`separate-machines 5` of 0.5.0).

**How it showed.** With 400 sites in three regions, the status allowed no further failure for three rounds after a fault.

**Cause.** Not established. Repair fetched one blob at a time across regions, and paused four times as long under traffic.

**Status.** Open. Repair now fetches 16 blobs at a time from distant nodes, but nothing has measured it with 400 sites.

**Test.** None: it is a duration that needs separate machines.
