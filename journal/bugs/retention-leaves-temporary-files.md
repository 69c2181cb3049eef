# Retention left the temporary file of a killed upload in an archive directory

- **ID:** core-g 4. **Found by** a model testing the core.
- **How it showed:** `.DIGEST.RANDOM.tmp` still held a site's submission after its round had expired.
- **Cause:** retention deleted only the final names.
- **Fix:** it also deletes the temporary files of the blobs that expire.
- **Test:** `tests/storage/blobs/test_interrupted_archiving.py`.
- **Cost:** one more listing for each expired round.
