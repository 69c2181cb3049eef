# A node that needs over 60 s to copy the metadata never rejoins

- **ID:** a lead of the scale report. A model that tested large pools found it by reading.
- **How it showed:** three real etcd members with 30 MB of records, and a link of 2.5 Mbit/s. A wiped node received 16 MB of the snapshot, timed out, and started again, in every attempt.
- **Cause:** the catch-up had a fixed timeout, although the database grows with every round and member.
- **Fix:** `node/etcd/catch_up.py` extends the timeout whenever the snapshot or the database reaches a new size. The same node then rejoined in 115 s.
- **A fix that failed:** 60 s from each new size. A member that replays the log doubles its file in each step, so the steps soon take longer.
- **Test:** `tests/node/test_catch_up.py`, in virtual time. The slow transfers fail without the extension, and stalled or restarting ones still time out.
- **Cost:** the node holds the cluster lock during the transfer, so another node's rejoin waits for it. A transfer that stalls after a time T is given up after 60 s + 2T.

## What remains

A pool with fewer than about 6,000 log entries sends its log in place of a snapshot. With 30 MB in such a log and a link of 8 Mbit/s, one of five runs rejoined, in 32 s. The others
did not within their 70 s or 330 s. In three of them we counted 68 MB on the link while the database stayed below 7 MB, so etcd probably sends the same entries again. We did not confirm that,
and have no deterministic test. It should end once the leader has compacted its log.
