# A blocked archive stopped repair, and then the pool

**IDs:** storage 6 and 9, dependencies 3, first-pass core 2 and 3. **Found by:** models testing the stored data, the dependencies and the core.

**How it showed.** With a directory that blocks like a hard NFS mount, no maintenance pass ended and the old status stood. Readers of evicted blobs used up the 32 disk threads, and no round was published. A silent S3 endpoint stopped repair for 120 s at a time, and held a publication as long after one failed read from the nodes.

**Cause.** The directory archive had no timeout, and shared the threads that write pieces.

**Fix.** It has its own threads and a deadline for each call, and fails at once while any call is overdue. Listings go in pages, each with a timeout, also on S3, where `HEAD` has it too. While a read waits for the archive, it asks the nodes again every second. [An old status](false-failure-margin.md) no longer counts.

**Test.** `tests/storage/blobs/test_archive_faults.py::test_blocked_archive_stops_neither_repair_nor_writes`, `::test_silent_s3_endpoint_fails_within_the_timeout` and `::test_read_returns_to_the_nodes_while_the_archive_is_silent`.

**Cost.** A call that never returns keeps the archive unreachable until the node restarts. A hang in the middle of a transfer delays repair by that transfer's timeout.
