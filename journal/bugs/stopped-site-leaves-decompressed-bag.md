# A stopped site left decompressed bags in `TMPDIR`

- **ID:** clients-h 5. **Found by** a model testing the clients.
- **How it showed:** each of five SIGTERMs during the decoding of `.zstd` bags left a `coframe-bag-*` file of 19 to 82 MB.
- **Cause:** the copy had a name during the whole decompression.
- **Fix:** it is written without a name, and has one only while the reader opens it.
- **Test:** `tests/logs/test_bags.py`.
- **Cost:** on a file system without `O_TMPFILE` or hard links, the bag is copied once more, and a stop during that copy still leaves the file.
