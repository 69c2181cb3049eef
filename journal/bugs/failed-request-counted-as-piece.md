# A request that raised counted as a durable piece

**IDs:** core 3. **Found by:** a model reviewing the design.

**How it showed.** With "can't start new thread" in one holder's request, the site got a receipt for two shards of three.

**Cause.** Only `RefusalError` was recorded, and success was the absence of a recorded error.

**Fix.** `Replication.run` returns only on a count of `k + f` acknowledged pieces of one code. Any exception fails its transfer, so the write moves to other nodes, and a holder answers `unavailable` to a request that raised.

**Test.** `tests/storage/blobs/test_damage.py::test_request_that_raises_counts_as_no_piece`.

**Cost.** None.
