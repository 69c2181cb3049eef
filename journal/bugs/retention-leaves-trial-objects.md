# Retention left the trial object of a killed node in the archive

- **Found by** a model testing the core, by reading; another reproduced it on three nodes.
- **How it showed:** after a corrupt object and a SIGKILL during its replacement, `v1/0/submission/DIGEST` still held a site's submission when its round had expired.
- **Cause:** a [trial object](archive-object-deleted.md) has the blob's content under a key of round 0, and only the process that wrote it deleted it.
- **Fix:** retention also deletes the trial objects of the blobs that expire, and their temporary files.
- **Test:** `tests/storage/blobs/test_interrupted_archiving.py`.
- **Cost:** one more listing for each expired round, and two in a directory.
