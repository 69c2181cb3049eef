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

## The slow node's log is among the most recent

**Found by:** a model that varied the case above.

**How it showed.** With 4 s for each fsync on node 0, whose log ended like node 1's, the pool had no quorum after 330 s. Node 0 logged `TimeoutError()` after 300 s, and started over.

**Cause.** Its standalone etcd did not replay the log within `REPLAY_TIMEOUT_S`. That was no local failure, so node 0 remained the founder.

**Fix.** It is a local failure now, whose message names the disk, so a node with an equally recent log takes over. The other two nodes were ready after 319 s, in one run.

**Test.** `tests/node/cluster/test_slow_founder.py`

**Left open then.** If the slow node alone had the most recent log, only it could found the cluster, and its own member had to import the records. With 2 s for each fsync, the pool recovered after 151 s;
with 4 s, not within 330 s. Nothing is lost, and no older log is used. Moving that node's data to a faster disk should end the wait, but was not run.

**A fix that failed.** `--unsafe-no-fsync` for the standalone etcd, which works on a copy. It shortened the 319 s to 59 s. But in the open case, with 3 s and with 4 s, the slow node's new member
then reached no quorum in 80 s, in every founding. We did not keep an option that would change every recovery and that we had run only on etcd 3.4.23.

## The slow node alone has the most recent log

**IDs:** known 46.

**Fix.** A node that has read and compared its log, and then fails locally to found a cluster, keeps those records and offers them. A healthy node fetches them, and founds without it.
That needs all nodes to answer, so no survivor's claim is involved, and a healthy majority. The choice of the log is unchanged, and the offer names the log's epoch and position.
A failed fetch is the founder's own local failure, so the pool falls back to the earlier rule. The replay after a replay's timeout, and no other, runs with `--unsafe-no-fsync`; it works on a copy.

| 4 s for each fsync, by `experiments/slow_founder_disk.py`; one run each | The other two nodes |
|---|---|
| The offer alone | The replay had not ended after 200 s, when we stopped it. |
| Any failing node passes its records on request, and every replay skips its fsyncs | Ready after 65 s |
| **The offer, and no fsyncs only after a timeout** | Ready after 424 s, with the entry that only the slow node had |

The second is faster, and lost. A node whose log is damaged learns that only as a founder, so with that rule the pool would ask it for ever. It also changes every recovery, with an option that etcd lacks before 3.4.10.

**Cost.** The failing node holds its records in memory while it waits. With 4 s, 300 s of the outage are the first replay's timeout.

**Tests.** In `test_slow_founder.py`, a real node with the only copy of an entry cannot bind its etcd port, and a search covers all failures and offers of 3 and 5 nodes. The former expected failure's status now has the offer.
