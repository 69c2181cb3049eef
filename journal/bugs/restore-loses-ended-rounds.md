# A restore or a majority's rollback lost the deltas of ended rounds (open in part)

**Found by:** a model reading the journal and the manual (`known 10` of 0.5.0).

**How it showed.** Their revisions stayed, but `replay` needed `--allow-lost-rounds`.

**Cause.** The sites discarded a payload and its answers when the round ended, and no site had the report.

**What a replay needs, and who can hold it.**

| Input | Holder | Why |
|---|---|---|
| A payload and its answers | Its own site | Nobody else may read it. A hard link keeps the payload. |
| The report, roster, change proof, configuration and withheld episodes | 32 sites, encrypted with the data key | They name every site. Each blob's size is public already, so the copy is not compressed. |
| The update | The same 32 | Recomputing it needs every site's payload, so one absent site would end the chain of weights. |
| Base, best and converted weights | Nobody | The nodes rebuild them from the backup's head and the updates. |

**Fix.** [Round copies](../../docs/formats/round-copies.md). The reports return *during* the recovery, since the next round's record depends on the newest one, and a result is never replaced later.
The payloads return *after* it, since a recovery waits for only two thirds of the sites. A round with a real report also lets the open round after it continue.

| Option | Why not |
|---|---|
| List the blobs in `needs`, as for weights | A site must echo `needs`, whose size would grow with sites times rounds, and it would show each site the others' payload hashes. |
| Keep a round only if all its blobs arrive before the pool resumes | With 400 sites that never happens. |
| Every site keeps the sealed report | Its bytes grow with the square of the sites. |
| Use copies after a gap | The first round after it has no base weights, and its fills name payloads of the gap. |

The 368 sites without copies answer a recovery at once, and alone are a quorum. So a site waits while the replicas advance, and for 30 s after that.
At first a site with any copy did not wait. But each roster has other replicas, so one with only the later rounds would have answered before its turn.

The first version also hung in about half of the runs: it looked the best revision up in the ledger, which lacks it if it is later than the backup. The tests had passed only when the genesis stayed the best.

A round whose report has returned can still lack one site's delta. `replay --allow-lost-rounds` now also lists such a round as lost, where it needed a later `--first-round`.

**Still open.** Nothing remains of a round if all sites run 0.5.0, or if the backup is older than the sites' oldest copy: 128 rounds, or fewer on a small disk. By calculation, the default `max_disk_gb` leaves 1.7 GB with `full`, for about 95 rounds, and with `large` only the newest round. A site that never returns takes its deltas with it.
No fix exists for the first and the last; the second is the price of a bounded disk.

**Tests.** `tests/node/cluster/test_round_copies.py` and `tests/site/test_kept_rounds.py`. The older tests of restores delete the kept rounds first, so they still cover the placeholders.
The expected failure is `test_replay_coverage.py::test_round_of_sites_that_keep_nothing_replays_after_a_restore`.
