# A killed upload left its temporary file in an archive directory for ever

- **Found by** a model, as a lead; the test below reproduced it from the file that a killed upload leaves.
- **How it showed:** `.DIGEST.RANDOM.tmp` stayed beside the object. Only disk space was lost.
- **Cause:** [only retention](retention-leaves-temporary-files.md) deleted such files, and revisions and reports never expire. Without retention, neither do submissions.
- **Fix:** a node deletes the temporary files of the blobs that it has uploaded and read back. A concurrent upload that thereby loses its file accepts the existing object, and reads it back as usual.
- **Tests:** the last two of `tests/storage/blobs/test_interrupted_archiving.py`.
- **Cost:** one listing of each directory to which a node has uploaded its share of a round.
- **Limit:** a file stays if the repeated upload's share is interrupted too, after that blob, or if an earlier release repeated the upload.
