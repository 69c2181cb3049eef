# A full archive kept degraded writes from being recoded

- **ID:** core-g 3. **Found by** a model testing the core.
- **How it showed:** blobs that were written while a node was down kept 2 bytes for each byte instead of 1.5, for as long as the archive listed its objects but refused writes.
- **Cause:** the upload's error ended the round's check before the recoding, which also left out every round that was due for eviction.
- **Fix:** after a failed transfer, the unarchived blobs are recoded before the error is raised.
- **Test:** `tests/storage/blobs/test_interrupted_archiving.py`.
- **Cost:** after a short failure, a blob can be recoded just before its eviction.
