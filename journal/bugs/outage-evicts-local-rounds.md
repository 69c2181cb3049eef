# A short outage evicted the rounds that `local_round_count` keeps

**ID:** core-e 4. **Found by:** a model testing the core.

**How it showed.** With `local_round_count = 100` and 70 GB free, a node deleted all its shards after a restart of the pool, or a pause of the two other nodes for 4 s. The archive had them.

**Cause.** `BlobStore.has_capacity` requested space whenever its result was false, also when no majority had replied.

**Fix.** It requests space only if a majority has replied, since no eviction lets a minority store a round.

**Test.** `tests/storage/blobs/test_uploads.py::test_lack_of_a_majority_requests_no_space`.

**Cost.** A full node starts to evict only once it reaches a majority.
