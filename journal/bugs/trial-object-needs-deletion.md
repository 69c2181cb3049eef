# Without the permission to delete, one corrupt object stopped a node's uploads

- **Found by** a model testing the core, by reading; another reproduced it on three nodes, with an S3 server behind a proxy that refuses deletions.
- **How it showed:** 45 s after the next round, a corrupt object was not replaced, and that round's uploads were incomplete.
- **Cause:** after a bad read, a node [writes a trial object](archive-object-deleted.md) before its next upload. The failed deletion of that object counted as a failed trial.
- **Fix:** only the trial's write and read-back count.
- **Test:** `tests/storage/blobs/test_interrupted_archiving.py`.
- **Cost:** such an archive keeps each trial object, under `v1/0/`.
