# A command replaced any file that contained its signature

**IDs:** model 34. **Found by:** a model listing what the journal and the manual admit.

**How it showed.** An archive with an export in it, or a CA bundle with the pool's certificate, would have been overwritten.

**Cause.** The signature was searched in the first megabyte.

**Fix.** A file must start as the output does. A token or a certificate must be the whole file. A table that the user extended under the same header still counts as an earlier output.

The entry's second half is no bug: weights that a kill tears are a cache, and are downloaded again.

**Test.** `tests/storage/test_output_files.py`

**Cost.** None.
