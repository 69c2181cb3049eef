# Concurrent slow uploads do not fit on disks that just pass the opening's check

**Found by:** the model that fixed [that check](round-opens-without-room-for-revision.md), from reading. Another model reproduced it on three blob stores.

**How it shows.** The disks have room for their shares of 6 payloads of 1 MiB, one working copy and 200 kB. All 6 slow uploads to one node fit one after the other. If they overlap, some get `storage_full`, and a retry after the others had ended was refused too. So an honest site can miss a round. No delta with a receipt is lost.

**Cause.** The check counts one working copy, and a node cannot delete that of an unfinished upload. Once those fill its disk it takes no shard, so the other two store full copies, and run out of room as well.

**A fix that failed.** In [a patch](../../experiments/displaced_uploads.patch), a piece that does not fit deletes unfinished uploads. No write is then degraded, and in its test every retry fits. But overlapping uploads
are still refused, and a displaced site loses bytes that count toward its upload limit, so it was not kept.

**Open.** Two more were rejected on paper:

- Counting a working copy for each site triples the room that a round needs on 3 nodes. That stops pools whose uploads are fast, and so fit today.
- Admitting only as many unfinished uploads as fit needs an account of the round's remaining shards across the API workers. One stalled site would then keep all others from that node.

**Test.** `tests/storage/blobs/test_round_capacity.py::test_concurrent_slow_uploads_fit_on_disks_that_just_pass_the_check` is expected to fail.
