# A restart of `replay --follow` cosigned a lost round as checked

- **ID:** review of the cosignatures. **Found by** a model testing the fix of the hidden cosignature.
- **How it showed:** after a restore had lost round 1, the restart changed the `unchecked_round_count` of that round's cosignature from 1 to 0. No release had this bug.
- **Cause:** the restart signed a summary that started at round 1, which counts as a complete replay.
- **Fix:** it signs a summary of no round.
- **Test:** `tests/administration/test_delta_access.py`.
- **Cost:** none.
