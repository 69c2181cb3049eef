# On uniformly slow disks, a restarted pool stayed down

- **ID:** core-g 2. **Found by** a model testing the core.
- **How it showed:** with 1 s for each fsync on all three nodes, ten foundings failed in 420 s.
- **Cause:** only a node that had reached its own timeout of 20 s [got 80 s](bug-slow-founder.md). Its leaving ended the founding for the others, so each founding had a member with 20 s.
- **Fix:** from its third founding without a quorum, every node has 80 s.
- **Test:** `tests/node/cluster/test_slow_founder.py`.
- **Cost:** the first two foundings still fail. A later one that cannot succeed ends after 80 s instead of 20.
