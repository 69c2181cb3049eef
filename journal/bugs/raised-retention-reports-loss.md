# Raising the retention in an upgrade's restart reported expired deltas as lost

- **ID:** operator-h 1. **Found by** a model testing the operator's tools.
- **How it showed:** a node of 0.3.0 with `retention_round_count = 1` restarted as 0.4.0 with 100, and `pool status` said that 12 blobs were lost. None was.
- **Cause:** only 0.4.0 records the expired round, and it overwrote the stored retention before it had derived that round.
- **Fix:** a node records the expired round of the stored retentions before it changes its own.
- **Test:** `tests/node/test_raised_retention.py`.

## Without any record

0.2.0 stores neither value, and 0.3.0 overwrites its own (`known 61` of 0.5.0). The two expected failures asked for the expired round, which no record gives. But the disks show what a retention can have done.

**Fix.** A retention deletes every piece of every submission of the oldest rounds. Lost disks leave the other nodes' pieces. So a round's submissions count in `legacy_absent_count`, and not as lost, if its format is at most 3,
all nodes have answered, none has a piece of a submission of this or an earlier round, and the pool has no archive. The status then says "No loss is known" in place of "Nothing is lost", and that those rounds cannot be replayed.
That is true whatever deleted them. Nothing is recorded or deleted, so blobs that return are repaired as before.

| Rejected | Why |
|---|---|
| Recording the inferred round as expired | Backups and replays would then excuse a real loss for good. |
| A command that confirms the absence | It is a new signed change, and the administrator knows no more than the disks. |

**Tests.** `tests/release/test_unrecorded_retention.py` lets 0.2.0 and 0.3.0 delete a round, and replaces both expected failures. `tests/storage/blobs/test_maintenance.py` has four real losses that still count.

**Cost and limits.** A real loss of all pieces of exactly the oldest such rounds raises no alert. With an archive the blobs still count as lost, since an emptied archive looks the same; a retention for one restart records them as expired.
