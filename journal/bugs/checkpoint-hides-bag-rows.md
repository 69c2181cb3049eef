# A checkpoint hid rows of an open bag from an unlocked read

**Found by:** a model testing [the unlocked read](site-blocks-wal-checkpoint.md).

**How it showed.** `open_logs` ran in a loop while another process recorded a WAL bag at several hundred frames a second. In 70 of about 7,200 scans, frames were missing,
and 50 scans split the bag into two episodes. In one scan, frames were paired with an earlier frame's action.

**Cause.** An immutable connection has no snapshot. Pages from before and after a checkpoint can form a tree in which a query skips or repeats rows without an error.

**Fix.** While another process has the bag open, row ids must be consecutive. The index ends before the first other id, and a block with one is unreadable.

**Tests.** `tests/logs/test_wal_bags.py::test_index_of_an_open_bag_ends_before_a_skipped_row` and the next. They delete rows instead of racing with a checkpoint.
The loop then gave no wrong action and no split in about 8,000 scans. Four scans still lacked one or two blocks' worth of frames.

**Those omissions are no bug.** The loop was repeated with each block's error recorded. In 2 of 4,128 scans, SQLite reported the first block as malformed while the action topic's columns were sampled.
The action then had no value before the second block, so the first 38 frames were dropped and counted. None of the 13,268 frames that were compared had a wrong action.
A clip reads its actions again and fails if a block does, so no step spans an omission. An open bag's index is not cached, so the next rescan has the frames.
`test_block_that_a_checkpoint_makes_unreadable_is_omitted_only_until_the_next_scan` injects that error.

**Cost.** A WAL bag with deleted rows is read only up to the first of them while another process has it open. Each block's query also returns the ids of the other topics.
