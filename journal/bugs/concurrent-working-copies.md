# Concurrent slow uploads do not fit on disks that just pass the opening's check

**Found by:** the model that fixed [that check](round-opens-without-room-for-revision.md), from reading. Another model reproduced it on three blob stores.

**How it shows.** The disks have room for their shares of 6 payloads of 1 MiB, one working copy and 200 kB. All 6 slow uploads to one node fit one after the other. If they overlap, some get `storage_full`, and a retry after the others had ended was refused too. So an honest site can miss a round. No delta with a receipt is lost.

**Cause.** The check counts one working copy, and a node cannot delete that of an unfinished upload. Once those fill its disk it takes no shard, so the other two store full copies, and run out of room as well.

**A fix that failed.** In [a patch](../../experiments/displaced_uploads.patch), a piece that does not fit deletes unfinished uploads. No write is then degraded, and in its test every retry fits. But overlapping uploads
are still refused, and a displaced site loses bytes that count toward its upload limit, so it was not kept.

**Two more that failed.** [An experiment](../../experiments/upload_admission.py) sends 12 uploads of 1 MiB and 3 s to three real blob stores, for 10 s. A refused site tries the next node. Each cell has three runs.

| Design | Disk, MiB | Saved of 12 | Saved of 9, while 3 sites stall |
|---|---|---|---|
| Today: the check counts one working copy | 7.2 | 6, 6, 7 | 9, 9, 9 |
| A node admits only as many uploads as fit | 7.2 | 9, 6, 9 | 0, 0, 0 |
| The check counts two copies | 8.2 | 8, 10, 10 | 9, 9, 9 |
| It counts a copy for each of the node's sites | 10.2 | 12, 12, 12 | 9, 9, 9 |

Admission serializes the uploads, so the last ones miss the deadline, and one stalled site for each node stops the round. The larger check saves every upload, but only on disks that are 42% larger, and on 18.2 MiB if all sites can reach only one node.
On the disks of this bug it opens no round, where today half of the slow sites and all fast ones take part. With a retention, such a pool would stop for good.

**Open.** Bytes that have arrived must be on a disk, in memory or refused, so disks of this size cannot take all uploads at once.

**Test.** `tests/storage/blobs/test_round_capacity.py::test_concurrent_slow_uploads_fit_on_disks_that_just_pass_the_check` is expected to fail.
