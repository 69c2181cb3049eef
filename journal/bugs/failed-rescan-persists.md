# A failed rescan stopped a site for good, or kept deleted logs

**IDs:** site 3, site 14, first-pass clients 13. **Found by:** a model testing the site.

**How it showed.** After one rescan of mismatched logs, no delta, rescan or export followed. After all logs were deleted, deltas from them went on.

**Cause.** The rescan came after the export, which raised from the stale index. A failed rescan kept the old buffer.

**Fix.** A rescan or a failure discards the index, and the next use builds it again. The export uses the stored layout. Each step between rounds records its own failure for `site status`.

**Test.** `tests/site/test_local_faults.py::test_failed_rescan_stops_the_deltas_only_while_its_cause_lasts`

**Cost.** Unusable logs are indexed in each round.
