# With a region lost, the status was slow and the pool's metrics were absent

**IDs:** partial-faults 2 and 5 of 0.5.0. **Found by:** a model testing partial faults.

**How it showed.** `pool status` took 24 to 34 s or failed, and `/metrics` had no metric of the pool, so its alerts had no data.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| About 20 linearizable reads in sequence, each up to 0.5 s. They also mixed several revisions. | `ApiContext.open_snapshot`: one linearizable read, and the others from the node's own replica at its revision. The status, the members, the nodes, the metrics and every page use it. |
| The nodes' health, restarts, links and disks were four stages after each other. | They are asked at once, while the metadata is read. |
| A lost node was awaited for 4 s, and a congested one for 8 s. | 1 s and, between distant regions, 1.5 s. A node that sends heartbeats but no health in time stays available. The margin is then 0, and the status says why. |
| Each node probed its links during the request: two round trips, or 2 s. | Between distant regions it probes every 5 s, and at once when the answering nodes change. In one data centre it still probes for each request. |
| An idle API worker had no connection to other nodes, which cost two more round trips. | Between distant regions it keeps them open. |
| The command chose its node by its key, wherever that node was, and synchronized the log first. | Every command probes all nodes and starts on one of the first that are ready. The status is requested during the synchronization, and again if that met a recovery. |
| The command imported NumPy for one function that joins names: 0.3 s. | `replay/names.py`. |

**Measured.** Five nodes, 400 members and the emulated links shared 3 cores of a busy machine. The pool was idle. Times are seconds, with the command's start. Release 0.5.0 was not rerun.

| `pool status` | Runs | First version | With open connections and a shorter wait for the links |
|---|---|---|---|
| Healthy, from each region | 12 | 1.0 to 1.9 | 1.0 to 1.4 |
| Region c at 4 Mbit/s and congested, from a and b | 8 | 1.7 to 3.7 | 1.0 to 2.6 |
| Region c cut off for 6 s in 15, from a and b | 14 | 1.0 to 2.5 | 1.0 to 2.5 |
| Region a lost, from each region | 9 | 1.7 to 5.3 | 1.7 to 2.9 |

While a test suite ran on the same cores, the status took up to 3.7 s with region a lost, and twice 6.5 s after the delays were removed, which is unexplained. One scrape of 12 then lacked the pool's metrics. Without that load, all 12 had them.

From region c, healthy and with region a lost: `pool members` takes 1.3 and 2.0 s, and `pool nodes` 2.3 and 3.2 s. `pool explain` takes 6 and 12 s, since it follows a chain of records, each of which needs its own request.
`pool enroll` takes 9 s for 400 members, and 32 s for 1,500 with region a lost: each 500 still need about ten reads in sequence and two writes, whose order the approvals and the signed requests rely on.

**Rejected.** A context variable for the revision would have needed no change in the callers, but a cached task that a request starts would inherit it and give old values to other requests.
Sending the status request to all nodes needs no choice of a node, but the log's synchronization still does.

**Cost.** Between distant regions, a broken link that no heartbeat uses shows up to 8 s late, and each node makes 8 TLS handshakes in 5 s.

**Tests.** `tests/node/test_status_latency.py`, and `test_snapshot_reads_the_local_member_at_one_revision_of_one_cluster`.
