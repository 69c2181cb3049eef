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

The sweep has these limits:

- It damages no temporary file, no snapshot in transfer, no copy for a recovery and no log that was set aside (`UNSWEPT_PATTERNS`).
- Without a restart, failing reads do not reach etcd itself, which is linked statically.
- A case damages at most four files of its kind, at a nonzero byte of their first 256 KiB.
- The load is one round of two sites, and the node is paused while its files are damaged.
- A single node that neither recovers nor exits within 30 s passes. Only one that exits must name the cause.

## 2,000 rounds

`python -m benchmarks.faults.long_running_pool DIRECTORY`, once, on dea310d. All rounds ended, in 1,578 s, beside a backup and a matching replay. [Sizing](../docs/sizing.md#a-pool-after-2000-rounds) has the sizes.
In the 20 samples, submissions took at most 11.3 MB, revisions 3.6 MB, and assets and reports 28.3 MB, of a capacity of 59.3 MB.

etcd's database and snapshots grew by 4.1 kB a round. The manual said 3 kB, and `pool init` counted 4.0 kB; it now counts 4.5 kB.
The dashboard's cache holds 2,000 rounds, so this run did not show that it stops growing.
