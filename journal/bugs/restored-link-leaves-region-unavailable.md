# After a capped link was restored, its region stayed unavailable

**IDs:** partial-faults 3 and separate-machines 3 of 0.5.0. **Found by:** a model testing partial faults.

**How it showed.** A region lagged, had 1 Mbit/s for 30 s, and then 50 Mbit/s. It served no read for 45 to 228 s, and received up to 1.2 GB, although the database had 4 MB.

**Cause.** After an election or a broken stream, the leader probes for the end of a member's log with an append of up to 1 MB. It repeats that for every heartbeat response until the first is acknowledged.
Heartbeats have their own connection, so the copies queue in the leader, 4,096 at most, and every later entry waits behind them. The leader's progress and the member's byte counts confirmed this.

**Fix.** The leader drops that queue when the member's stream is replaced. So a supervisor whose member receives 64 KB in a second without a commit opens that stream in the member's name, and resets it. The member connects again.

| Option | Outcome |
|---|---|
| Restart the member from its own log | Not built. It would trust a disk in one more case. |
| Rejoin | Not built. It takes 13 to 22 s for two nodes, and a vote meanwhile. |
| A longer heartbeat interval | Not built. etcd allows half as many heartbeats at most, and then has only five election timers to draw from. |
| Replace the stream, and close it in order | 22.4 s and 118 MB. Python's TLS keeps reading until the peer closes too, so the leader went on sending to the supervisor. |
| **Replace the stream, and reset it** | Chosen; see below. |

The report's script, one run each, on five cores of a machine at a load of 30 to 50:

| From the restoration to a read | 0.5.0 | Now |
|---|---|---|
| After a cut and a cap | Over 90 s, 496 MB | 17.6 s, 54 MB |
| After a cut only | 11.7 s, 61 MB | 14.9 s, 35 MB |

**That misses the goal of 10 s.** Shorter copies of the two trials took 7.6 and 5.9 s. In the 14.9 s, the first reset came only after 10 s, and we did not find out why.
On the later 0f346b34, at a load of about 50, the script exited 0 (13.3 and 14.1 s), **but its control exited 1:** two plain cuts took 5.4 and 22.4 s.
On separate machines with 400 sites, and before the reset replaced the orderly close, a flapping region returned in 0.5 to 3 s, and a lost one in 5 and 10 s.
With the reset, [one node took 33 s](../faults-at-full-size.md#results) after its links had carried 28 Mbit/s under load.

Each reset starts another probe, so a member gains only about 1 MB in 1.5 to 3 s. A lead: the leader's supervisor sees the probe state in `/debug/vars`, and could reset the stream before any queue forms, without the slow link.

**Tests.** `tests/node/test_append_queue.py`, and `test_faulty_links.py::test_a_lagging_member_does_not_wait_for_the_leaders_queue_of_duplicates`, which counts bytes.

**Cost.** For 5 s after each failed probe, the supervisor reads etcd's metrics twice a second. A needless reset costs a connection and one more probe of the log.
