# On uniformly slow disks, a restarted pool stayed down

- **ID:** core-g 2. **Found by** a model testing the core.
- **How it showed:** with 1 s for each fsync on all three nodes, ten foundings failed in 420 s.
- **Cause:** only a node that had reached its own timeout of 20 s [got 80 s](slow-founder.md). Its leaving ended the founding for the others, so each founding had a member with 20 s.
- **Fix:** from its third founding without a quorum, every node has 80 s.
- **Second cause:** the quorum probe's 1 s was shorter than a read behind the fsyncs. So each leader saw a blocked majority and paused itself, two of them at once, and no round opened.
- **Second fix:** the probe waits for two election timeouts, and at least 1 s, so the default is unchanged. With `election_timeout_ms = 5000` on a loaded machine, the nodes were ready after 214 s,
  rounds opened, and a restarted node rejoined in 239 s. The one report that was read had missed its quorum with a deadline of 60 s.
- **Test:** `tests/node/cluster/test_slow_founder.py`.
- **Cost:** the first two foundings still fail. A later one that cannot succeed ends after 80 s instead of 20.
