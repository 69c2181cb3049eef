# The dashboard attributed a lost round to an upgrade's conversion

- **Found by** a model testing the fix of [bug-status-calls-lost-round-skipped.md](status-calls-lost-round-skipped.md).
- **How it showed:** after a restore, the page of the last lost round said "Why the round was skipped: the upgrade converted revision 3 to a new model, which loses what it had learned". The round had published, and the pool was never upgraded.
- **Cause:** the base of a placeholder record is that of the next round. Base weights of the record's own round were taken for a conversion. By reading, an older base was also taken for a revert.
- **Fix:** a lost round has no conversion and no notes.
- **Test:** `tests/administration/test_lost_round_status.py`.
- **Cost:** none.
