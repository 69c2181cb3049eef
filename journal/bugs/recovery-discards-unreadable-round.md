# A recovery took an unreadable blob for a lost one, and discarded the newest round

**Found by:** a model testing the stored data (`core 8` of 0.5.0).

**How it showed.** An `EIO` on the newest report during a restart, or one start without the blob volume beside an archive, turned the round into `round_lost`.
Collection then deleted its intact deltas.

**Cause.** A piece whose read failed was quarantined, and then answered as not found. The guard against an unmounted volume looked for the first report, which
the archive supplies. Two more places in the planner read any error as a loss.

**Fix.** A node reads its quarantined pieces again before it denies having one, and reports a read error, which makes the blob unknown. The guard requires the
genesis. The first attempt required the first round's roster instead, and the scripted outages showed that it blocked a pool that had lost only that roster.

**Test.** `tests/storage/blobs/test_presence.py` and `tests/node/test_unknown_blobs.py`. The first case script ends its fault only after the pool has resumed,
so its copy in `benchmarks/cases/references/` also ends it after 120 s.

**Cost.** If the only copy of the newest report has a lasting read error, the recovery waits until an operator deletes the file that the log names.
