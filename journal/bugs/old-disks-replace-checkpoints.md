# A pool from old disks replaces the checkpoints that its restore needs

**IDs:** start-check review 2. **Found by:** a model testing the [start check](forks-from-old-disks.md).

**How it showed.** After a start from a snapshot, a site that polled before the first proof arrived replaced its checkpoint with the snapshot's. The remedy for that start is a restore, which takes the later revocations, suspensions and settings from those checkpoints.

**Cause.** A member cannot read its checkpoint, so it keeps whichever a node gives. A node withheld it only once the pool was read-only.

**Fix.** During the start check, a member that has a checkpoint gets no other. A site gets it with a later poll. A command retries until the check has ended.

**Test.** `tests/node/cluster/test_old_disks.py::test_no_checkpoint_is_replaced_during_the_start_check`

**Cost.** Up to two more metadata reads for each request. After a restart of all nodes, a command that changes members or settings takes effect at once, but returns up to 10 s later, and a site's copy can miss one update.
