# With distant nodes, repair never reached the old rounds

**Found by:** a model testing the limits (`limits 2` of 0.5.0).

**How it showed.** Ten minutes after an empty disk, 227 of 261 rounds still lacked its shards.

**Cause.** Checks ran one at a time, newest first, and every minute the scrubber put the finished rounds ahead of the backlog again.

**Fix.** The scrubber's checks come last, in the order of their scheduling. With distant nodes, 16 rounds and 16 blobs are in progress at a time. [The
redesign](../needed-blobs.md) has the times.

**Test.** The first two tests of `tests/storage/blobs/test_repair_order.py`

**Cost.** Up to 128 MiB of buffers in the maintenance worker.
