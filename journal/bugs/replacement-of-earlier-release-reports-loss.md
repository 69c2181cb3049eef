# After a replacement in a pool of 0.3.0, expired blobs counted as lost

- **Found by:** a model testing the operator's tools.
- **How it shows:** three nodes of 0.3.0 keep 3 rounds. They cannot confirm that, so the `replace-node` of 0.4.0 writes `retention_round_count = 0`, and warns.
  Once the replacement runs with 0.3.0, the status says `12 blobs are lost`, also after all nodes are upgraded (two runs).
- **Nothing is deleted:** 0 keeps all rounds in both releases, and every node had the submissions of rounds 5 to 7 before and after (one run).
- **Cause:** the setting [rises under 0.3.0](retention-changes.md), which does not record the rounds that have expired.
- **Remedy:** give the node the others' value, and restart it. The status then said `Nothing is lost` (one run). The command's warning and the manual name the consequence.
- **Fix:** such rounds now [count separately](raised-retention-reports-loss.md#without-any-record). Two other fixes were rejected by reading. Writing the unconfirmed value [can delete rounds](new-node-has-stale-storage-settings.md).
  Excusing absent blobs by the shortest setting would hide real losses in a pool whose settings have always differed.
- **Test:** `tests/release/test_unrecorded_retention.py`.
