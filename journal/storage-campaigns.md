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

`COFRAME_DAMAGE_SEED=3 pytest -s tests/node/cluster/test_data_sweep.py` runs all of it. **On 3 nodes, that has not been run whole.** These were the first runs, with seed 3 on 5303cbd and a selection in `COFRAME_DAMAGE_CASES`:

| Nodes | Restarted | Selection | Result |
|---|---|---|---|
| 3 | All | `tmp\|snap\.db\|extraction\|discarded\|retained` | 13 of 15 recovered. Two failed before their damage, because the sweep's own list of file kinds lacked a `.snap.db` in the previous log. |
| 3 | All | `(retained\|extraction).* fail_reads\|snap.db flip`, with that list corrected | 5 of 5 recovered, including those two |
| 3 | None | `state/member.* fail_reads\|tmp` | 7 of 7 recovered |
| 1 | One | `tmp\|metadata` | 15 of 15 passed: 10 recovered, and 5 reported the cause |
| 1 | None | `tmp\|metadata` | 11 recovered and 2 failed. The run was stopped in case 14 of 15, failing reads of `metadata.sqlite-wal`, which has no result. |

In both failures `metadata.sqlite-shm` was truncated or unreadable, and the node [died of `SIGBUS` without a message](bugs/silent-sigbus.md).

#### Without a selection

Seed 3 on 339ff1b, before that fix. The five parameter sets ran at once on three cores, at a machine load of 55 to 210.
The single-node sets ran all their cases. The 3-node sets took minutes for each case, and were stopped after 16 minutes. No check saw a wrong signed record or an earlier head.

| Nodes | Restarted | Cases | Recovered | Reported the cause | Failed | Interrupted | Not started |
|---|---|---|---|---|---|---|---|
| 1 | None | 63 | 47 | 12 | 4 | 0 | 0 |
| 1 | One | 63 | 46 | 14 | 3 | 0 | 0 |
| 3 | None | 90 | 6 | | 1 | 1 | 82 |
| 3 | One | 90 | 2 | | 2 | 1 | 85 |
| 3 | All | 90 | 4 | | 1 | 1 | 84 |

The failures on a single node:

| Restarted | Case | Result |
|---|---|---|
| None | `metadata.sqlite-shm fail_reads` | The silent `SIGBUS`, now fixed |
| None | `metadata.sqlite-shm truncate_file`, `metadata.sqlite-wal fail_reads` | The node [stayed up](bugs/damaged-database-keeps-node-up.md), logged `database disk image is malformed`, and served no status. Now fixed. |
| None | `metadata.sqlite-wal truncate_file` | It timed out too. Its node's log was not examined. It passes with that fix. |
| One | `blobs/pieces-v1/record/0/*`, all three damages | The [status was refused](bugs/status-needs-configuration.md) instead of counting the loss. Now fixed. |

These are all 3-node cases that started. No other has a result in this run. Each failure is the timeout of 180 s.

| Restarted | Recovered | Timed out | Interrupted |
|---|---|---|---|
| None | `round-index-v2.sqlite* flip_bit`, `etcd/retained-*/**/* flip_bit`, `etcd/owner.json flip_bit`, `blobs/working-v1/[!f]*/* fail_reads`, `blobs/partial/* truncate_file`, `etcd/extraction/**/* flip_bit` | `served fail_reads` | `blobs/pieces-v1/revision/*/* flip_bit` |
| One | `served fail_reads`, `round-index-v2.sqlite* fail_reads` | `blobs/pieces-v1/submission/*/* flip_bit`, `blobs/recoding.json fail_reads` | `etcd/state/member/snap/*.snap truncate_file` |
| All | `etcd/state/member/snap/db truncate_file`, `blobs/pieces-v1/revision/*/* fail_reads`, `blobs/pieces-v1/record/0/* truncate_file`, `blobs/pieces-v1/record/0/* flip_bit` | `etcd/extraction/**/* truncate_file` | `blobs/pieces-v1/submission/*/* flip_bit` |

#### Later runs, with seed 3

| Commit | Cases | Result |
|---|---|---|
| 339ff1b with the fix | `sqlite-shm`, 1 node, no restart | 3 of 3 recovered, two of them after the restart for `SIGBUS`. Here the truncation killed the supervisor; above it killed only the workers. |
| e1ce2b6 | The four 3-node timeouts | All failed before their damage: the sweep's list of file kinds lacked the new `etcd/served`. 4a403c8 adds it. |
| 4a403c8 | Those four, and `etcd/served fail_reads` without a restart | 5 of 5 recovered, and the pools replayed. These were new pools, two at a time, which suggests but does not prove that CPU contention caused the timeouts. The other eight cases of `etcd/served` have not run. |

A second model read 5d973c1, which added `LoadedPool`. The short form keeps its cases, seed, timeouts, assertions and final replay, and still fails at the first exception.

#### A single node after both fixes, with seed 3

These runs shared four cores with the 3-node shards below and with other tests, at a machine load of 100 to 220.

| Commit | Restarted | Selection | Cases | Recovered | Reported the cause | Failed |
|---|---|---|---|---|---|---|
| b9174d8 with the fixes | None, one | `^metadata\|record/0`, which has all earlier failures | 30 | 17 | 13 | 0 |
| 56cc835 | None | All | 63 | 48 | 14 | 1 |
| 56cc835 | One | All | 63 | 46 | 17 | 0 |

In the failure, `metadata.sqlite-shm fail_reads`, the node did not recover in its restart after `SIGBUS`. Its log was not kept.
Three cases earlier, the same pool had survived `metadata.sqlite truncate_file`, and it had not restarted since.
Those two cases alone reproduced the failure in 3 of 3 pools of six rounds, and in 0 of 2 pools of one round. In all three, the start found a damaged page and named the remedy, as it must.
The sweep was wrong: it required a recovery of a pool that still had an earlier case's damage. Since 744c527 it takes a new pool there, which a second reader found as strict.
On d5e196b all 126 cases passed: without a restart 48 recovered and 15 reported the cause, and with one 46 and 17.

#### Three nodes in shards, with seed 3

On b9174d8, three shards each took every third of the 279 cases, and were stopped before their end.

| Restarted | Cases | Recovered | Failed | Interrupted | Not started |
|---|---|---|---|---|---|
| None | 93 | 30 | 1 | 0 | 62 |
| One | 93 | 51 | 0 | 1 | 41 |
| All | 93 | 28 | 0 | 2 | 63 |

Each recovered case replayed its round. The three interrupted pools and the failed one had no final replay.

In the failure, `blobs/pieces-v1/revision/*/* fail_reads` in round 23, site a got `audit_timeout`. The nodes' logs were not kept.
The sweep resumes that site only after the damage, and scanned the node's memory mappings once for each of the 45 files. The site's next request completed about 93 s later; the timeout is 60 s.
Since 56cc835 the sweep scans once for each case. The case then ran once, alone, in round 23 of a new pool, and recovered in 25 s.

On ff3f4f8, five shards ran the other 170 cases, the failed one included. All recovered, and each pool's final replay matched. So each of the 279 cases has passed once.

## 2,000 rounds

`python -m benchmarks.faults.long_running_pool DIRECTORY`, once, on dea310d. All rounds ended, in 1,578 s, beside a backup and a matching replay. [Sizing](figures-0.3.0.md#a-pool-after-2000-rounds) has the sizes.
In the 20 samples, submissions took at most 11.3 MB, revisions 3.6 MB, and assets and reports 28.3 MB, of a capacity of 59.3 MB.

etcd's database and snapshots grew by 4.1 kB a round. The manual said 3 kB, and `pool init` counted 4.0 kB; it now counts 4.5 kB.
The dashboard's cache holds 2,000 rounds, so this run did not show that it stops growing.
