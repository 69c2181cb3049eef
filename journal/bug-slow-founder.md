# One slow disk kept a restarted pool down

**IDs:** first-pass core 1. **Found by:** a model testing the core.

**How it showed.** With 2 s for each fsync on one node of three, every founding failed.

**Cause.** A founding needs every founder. The slow one's timeout did not count as its own failure, so it was a founder again each time.

**Fix.** That timeout is a local failure, and the next founding leaves the node out. If it is needed all the same, it has 80 s instead of 20. A founder also waits only 10 s longer for a minority's evidence than for the majority's.

**Test.** `tests/node/cluster/test_slow_founder.py`

**Cost.** The first founding still fails, after 20 s.

## A disk that is slower still

**IDs:** core-f 1. **Found by:** a model testing the core.

**How it showed.** With 3.2 s or 4 s for each fsync on one node of three, every founding failed again, and the pool had no quorum after 240 s. No message named the disk.

**Cause.** `start_log` makes about 7 fsyncs on the supervisor's event loop, so the node answered no status request for over 20 s, and the others ended the founding.
The slow node then saw only that they had left, which is no local failure. It never reached the timeout of the first fix.

**Fix.** If `start_log` has taken over 10 s and the founding then fails, that is a local failure, whose message names the disk. The choice of the log is unchanged.
With 1.2, 3.2, 4 and 8 s for each fsync, the other two nodes were ready after 39, 53, 37 and 66 s, in one run each.

**Not chosen.** `start_log` in a thread. A node whose fsync hangs would then keep answering and renewing the cluster lock, so the others would wait for it without a timeout.

**Test.** `tests/node/cluster/test_slow_founder.py`

**Cost.** The first founding still fails, and the next waits until the slow node answers again, because it may have the only current log.
