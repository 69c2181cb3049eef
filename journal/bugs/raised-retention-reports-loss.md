# Raising the retention in an upgrade's restart reported expired deltas as lost

- **ID:** operator-h 1. **Found by** a model testing the operator's tools.
- **How it showed:** a node of 0.3.0 with `retention_round_count = 1` restarted as 0.4.0 with 100, and `pool status` said that 12 blobs were lost. None was.
- **Cause:** only 0.4.0 records the expired round, and it overwrote the stored retention before it had derived that round.
- **Fix:** a node records the expired round of the stored retentions before it changes its own.
- **Open for 0.2.0,** which stores neither value, so nothing tells its expired deltas from lost ones. The changelog has the order of steps that avoids it.
- **Test:** `tests/node/test_raised_retention.py`, with an expected failure for 0.2.0.
- **Cost:** none.
