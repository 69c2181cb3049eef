# One refused round ended a site's download of copies, and its return of deltas

**Found by:** a model reading [the round copies](restore-loses-ended-rounds.md). The return's two faults were found with the fix.

| How it showed | Cause | Fix |
|---|---|---|
| While the nodes refused an older round's copy or update, the site stored no later copy. | One `try` covered all rounds. | Each round fails alone, newest first. |
| While they refused an older round's list of lost blobs, or an upload, the site returned no later delta. | Each retry began with the whole list, and then the oldest round. | The same. The error is raised after the other rounds. |
| A slow site returned its reference delta last, so the first round after a restore omitted its fill. | The oldest came first, so that an interrupted return left the newest rounds incomplete, where the next search begins. | Each search [covers all kept rounds](return-stops-at-intact-rounds.md). |

Merely skipping a refused round would have been worse than the bug: a site fetched only rounds after its newest copy, so one transient refusal would have left [a gap](gaps-in-round-copies.md) for good.
The site therefore lists the rounds in `pending-copies` before it stores a later one. A pass ends after four failures, since each can take 10 s.

A model testing the core then saw three omissions of a fill seconds before its payload returned. The site had started to train, and no upload began until its audit had ended, which also closed the round.
The first upload now waits only for a submission. A round that closes before it ends still omits the fill, and replays. Delaying that publication was not built: the nodes cannot tell a slow site from one that is gone.

**Tests.** The two tests of a `refused_round` in `tests/site/test_kept_rounds.py`; their six cases fail without the fix. `test_interrupted_return_continues_behind_the_later_intact_rounds` now expects the same uploads in the opposite order.

**Cost.** One small file.

## The other leads

| Lead | Result |
|---|---|
| Never run with more than 32 sites | One run on three real nodes and four shared cores: 40 sites, then 44, so the replicas changed. 37, 32 and 32 sites had the three rounds' copies. The restore lost no round, resumed after 10 s and had all deltas after 22 s. All 172 submissions of four rounds replayed. `full` is still untried. |
| A returned round that lacks one site's delta keeps `pool status` at a loss | That is true: the round does not replay. |
| A revoked site cannot return its deltas | [Fixed](revoked-site-cannot-return-deltas.md). |
