# A node that needs over 60 s to copy the metadata never rejoins

- **ID:** a lead of the scale report. A model that tested large pools found it by reading.
- **How it showed:** three real etcd members with 30 MB of records, and a link of 2.5 Mbit/s. A wiped node received 16 MB of the snapshot, timed out, and started again, in every attempt.
- **Cause:** the catch-up had a fixed timeout, although the database grows with every round and member.
- **Fix:** `node/etcd/catch_up.py` extends the timeout whenever the snapshot or the database reaches a new size. The same node then rejoined in 115 s.
- **A fix that failed:** 60 s from each new size. A member that replays the log doubles its file in each step, so the steps soon take longer.
- **Test:** `tests/node/test_catch_up.py`, in virtual time. The slow transfers fail without the extension, and stalled or restarting ones still time out.
- **Cost:** the node holds the cluster lock during the transfer, so another node's rejoin waits for it. A transfer that stalls after a time T is given up after 60 s + 2T.

## A new cluster sent its log again and again

- **How it showed:** with 30 MB of records in a new cluster and a link of 8 Mbit/s, one of five runs rejoined. In three of the others, 68 MB crossed the link while the database stayed below 7 MB.
  Every recovery from a lost quorum starts a new cluster, and imports all records into its log.
- **Cause:** until its first snapshot, after 1,000 entries, the leader sends a new member the log. While it searches for the end of that member's log, Raft repeats up to 1 MB of entries at every heartbeat.
  That the copies cause the stall fits the byte counts, but we did not trace the messages.
- **Fix:** if the database has 512 KiB or more, `node/etcd/log_padding.py` first appends entries without an effect until the members have taken that snapshot. The leader then sends the database once.
  All four runs at 8 Mbit/s then rejoined, in 35 s or 36 s, and one at 2.5 Mbit/s in 115 s.
- **Test:** `tests/node/cluster/test_rejoin_transfer.py`. A model testing the fixes to the rejoin wrote it and the fix.
- **Cost:** up to 1,050 empty writes, once for each cluster. The node gives them up [after a timeout](interrupted-log-padding.md), and then gets the log as before.
- **Not measured:** a pool that writes megabytes of metadata during the transfer. Those entries still follow as a log.
