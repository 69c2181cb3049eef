# A column that the pool does not use excluded recordings

**IDs:** clients-c 3. **Found by:** a model testing the clients.

**How it showed.** Two small data sets had a fourth action column. The site left out the large one with exactly the pool's three, and trained on 28 transitions instead of 154.

**Cause.** The index requires the columns of most recordings, before the pool's are known.

**Fix.** If a recording was left out for a column, and the pool does not use all columns, matching indexes the logs again and requires only the pool's. Unnamed columns that the pool uses must still agree in number. `data inspect` knows no pool, and still lists such a recording.

**Test.** `tests/logs/test_mixed_logs.py::test_column_that_the_pool_does_not_use_excludes_no_recording`.

**Cost.** Such logs are indexed a second time, from the cache.
