# The margin campaign, the data sweep and a pool of 2,000 rounds

All ran on real node processes, on one 32-core machine that other work loaded to 10 to 60. This lists every run.

## The margin campaign

`tests/node/cluster/test_margin_campaign.py` reads the margin after a fault, destroys that many disks, waits for the full margin, and finally replays the pool.

Its first version passed every run, but also passed against a mutant whose margin ignores the nodes' checks: a small pool is repaired before a status can show the gap, and the destroyed disk could be the one just wiped.
The present version also suspends a wiped node's maintenance for 6 s, and destroys only other disks. The mutant then lost a submission of round 1.

| Version | Form | Result |
|---|---|---|
| First | Short | 7 of 7 passed, one of them on 2 cores |
| First | Long, seeds 1 and 2, from 3 and from 5 nodes, 8 cycles each | 4 of 4 passed |
| First | Short, against the mutant | Passed, wrongly |
| Present | Short, against the mutant | Failed, as it must |
| Present | Short | 6 of 6 passed: 31, 31, 28, 101 and 31 s, and 47 s on 2 cores |
| Present | Long, seed 1, from 3 and from 5 nodes, 10 cycles each | 2 of 2 passed |

## The data sweep

`COFRAME_DAMAGE_SEED=1 pytest tests/node/cluster/test_data_sweep.py`, on dea310d.

| Nodes | Restarted | Result |
|---|---|---|
| 3 | None, one, all | All three passed |
| 1 | None | Passed |
| 1 | One | Failed at case 13 of 57, on failing reads of `metadata.sqlite-wal` |
| 1 | One, with the changed message | All 57 cases passed |

In the failure the node refused to start, as it may, with "cannot open the metadata database PATH: disk I/O error". The sweep expects a refusal to begin with the path, as the others do.
The message now does, and the test is unchanged. No wrong record was served.

With seed 2, on the source of f26b0aa, the 72 cases of 3 nodes that all restart passed, and so did the long form of `test_damage_sweep.py`. Each ran once.

### The extended long form

Those runs paused the node, had two sites, and damaged at most four files of a kind, in their first 256 KiB. The short form still does. The long form now differs:

- It also damages temporary files, a received snapshot, a recovery's copy and logs that were set aside. It creates them as copies, so it does not damage one during its use.
- It damages every file of the kind, at any offset. No node is paused, and two of four sites submit meanwhile.
- Failing reads reach a running etcd: its files become unreadable, and a process that maps the file gets `SIGBUS`.
- A single node that does not recover must exit with the cause, or report lost blobs.

`COFRAME_DAMAGE_SEED=3 pytest -s tests/node/cluster/test_data_sweep.py` runs all of it. **That has not been run whole.** These are all runs, with seed 3 on 5303cbd and a selection in `COFRAME_DAMAGE_CASES`:

| Nodes | Restarted | Selection | Result |
|---|---|---|---|
| 3 | All | `tmp\|snap\.db\|extraction\|discarded\|retained` | 13 of 15 recovered. Two failed before their damage, because the sweep's own list of file kinds lacked a `.snap.db` in the previous log. |
| 3 | All | `(retained\|extraction).* fail_reads\|snap.db flip`, with that list corrected | 5 of 5 recovered, including those two |
| 3 | None | `state/member.* fail_reads\|tmp` | 7 of 7 recovered |
| 1 | One | `tmp\|metadata` | 15 of 15 passed: 10 recovered, and 5 reported the cause |
| 1 | None | `tmp\|metadata` | 11 recovered and 2 failed. The run was stopped in case 14 of 15, failing reads of `metadata.sqlite-wal`, which has no result. |

**Open.** In both failures `metadata.sqlite-shm` was truncated or unreadable under a running single node. SQLite maps that file, so processes got `SIGBUS`, and the node exited without naming the file. No wrong record was served.
The node recovers from both kinds of damage if they precede a start. No fix was tried, so these two cases still fail.

## 2,000 rounds

`python -m benchmarks.faults.long_running_pool DIRECTORY`, once, on dea310d. All rounds ended, in 1,578 s, beside a backup and a matching replay. [Sizing](../docs/sizing.md#a-pool-after-2000-rounds) has the sizes.
In the 20 samples, submissions took at most 11.3 MB, revisions 3.6 MB, and assets and reports 28.3 MB, of a capacity of 59.3 MB.

etcd's database and snapshots grew by 4.1 kB a round. The manual said 3 kB, and `pool init` counted 4.0 kB; it now counts 4.5 kB.
The dashboard's cache holds 2,000 rounds, so this run did not show that it stops growing.
