# While a node was down, a site's replay failed at an expired round

- **ID:** review of a site's replay. **Found by** a model testing [the fix for expired open rounds](expired-open-round-fails-site-replay.md).
- **How it showed:** with retention and one of three nodes down, `coframe replay` exited 1 with `2 of 3 nodes answered, with 0 pieces`.
- **Cause:** a node replies `not_found` only if all nodes answer, and a site's replay counted only that reply as a deleted blob.
- **Fix:** after a timeout, it uses [the backup's check](backup-with-missing-blobs-and-node-down.md), and lists the delta as not checked.
- **Test:** `tests/administration/test_open_reports.py`.
- **Cost:** one retry timeout for each replay, and then one more request for each round.
