# Measuring rounds from outside the nodes

## Problem

Every speed figure and every fault result comes from `coframe simulate`. If the harness takes the nodes' word for a time, or spends
CPU on the timed path, each later comparison inherits the error. It also has to run on one machine and on many that share no files.

## Decisions

Only the options with numbers were built. The others were rejected on paper, for the reason given.

| Question | Chosen | Rejected |
|---|---|---|
| Synchronizing sites | Named counters on a small HTTP server. Workers send absolute values, so a repeat is harmless. One code path serves one machine and many. | Pipes to child processes: a second mechanism would be needed between machines. A common start time: training time varies too much to guess. Coordinating through the pool: it adds load to what is measured, and stops during the faults under test. |
| One clock | Each worker estimates its offset from the runner's monotonic clock, from the fastest of 8 round trips. | Wall clocks: a clock-skew test would corrupt its own history. Only `publish_s` uses one, since no client sees the last verdict. |
| When a revision is published | The first reply with the result, at any client. | The node's log: it is earlier than any client can observe. |
| History cost | One list append for each request. Encoding, report checks and file deletion wait until every site holds the revision. | Writing each line at once: it competes with the sites that still download. |
| Partitions | A TCP relay that holds bytes back, and finds the sending node from the source port. | Packet filters and network namespaces need privileges that CI may lack. Closing connections is kinder than a real partition, since the peer learns at once. |
| Full disk | `RLIMIT_FSIZE` of 0 on the running workers, so the kernel fails the writes. | A quota inside the node tests only the node's own accounting. A small file system needs privileges. |
| Proving that the checker can fail | Defects patched into real node and site processes through `sitecustomize`. | Edited histories show that the checker reads its input, but not that a real defect reaches the input. |

The runner used 1.3% of a core while a pool was idle, and 0.16 core-seconds for a whole round of 3 sites, the held-out evaluation included.

## What went wrong

- The barrier token hashed the encoded workload. A workload built in Python with `deadline_s=240` encodes as `240`, and the workers'
  decoded copy as `240.0`, so 25 of 29 system tests failed while every TOML run passed. The token now hashes the decoded form.
- The first failover measurement was designed as a pure burst. There all uploads finish together, so the gap between receipts shows no
  stall that begins before the first receipt. It now spreads arrivals so that receipts flow when the fault comes.
- The test that breaks the quorum published nothing: the mean of one delta was worse than its parent, and the regression gate skipped
  the round. Test rounds of a few deltas now open that gate.
- `stale_parent` has nothing stale to send in round 1, and never gets a verdict, so each of its rounds lasts until the deadline. Re-signing the
  old delta for the new round would close the round early, but the failed audit suspends the site, and then it never sends a stale commitment.
- A shard exited with status 0 before its shard 0 had started. We suspected the connection timeout, but a shard that started 65 s early waited correctly. In consecutive runs
  of one workload, it reached the previous shard 0, which listens until its replay ends, and found every counter complete. A worker now waits while the barrier already counts all sites as created.
