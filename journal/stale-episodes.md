# Withheld episodes that no longer resemble the sites

## Problem

The result check compares each revision with the best one on episodes that no site has. After the sites' scenes change, adapting makes the model worse on those episodes. With a
[constant rate](outer-rate.md) the pool then improves for two or three rounds, reverts, and starts again: 5 reverts in 16 rounds. Only the sites know that the new revision is better,
and 30% of them may lie.

## Options

| Option | Why not |
|---|---|
| Ask the administrator for new episodes | It works, but nothing says when, and the administrator may have none. It is now the advice in `pool status`. |
| Read the evidence from the deltas: they point away from the best revision | It needs no message, and is audited. But the deltas of a pool that overfits point away too; a review of 0.4.0 measured a cosine of 0.63 between such updates. It would turn the check off where it is needed. Not built. |
| List the signed error reports in the round's record | Up to 2 kB a site in every record, an opener that reads them, and a rule for late ones. A site also has no score of the old best revision on its new episodes. Not built. |
| Vote that a step improved by a margin | A coalition that makes the model oscillate earns an approval on every second step, so the best revision can decline for ever. Not built. |
| **Vote that the base has the site's lowest error so far** | One bit in the commitment. Approved revisions form a sequence that improves for most sites. |

The last needs no margin between steps, only one of 0.01 below the first score on a sample: new recordings start the history again, and noise should not earn a vote then.

## The rule

[The format page](../docs/formats/version-5.md#outer-step-and-result) has it exactly. Three details came from following the first rounds after a change:

- A revert at the end of a round would come before the sites can vote on its result. So a pool whose sites vote starts from a result once before it reverts. No published revision gets further from the best one for that.
- The approved base should become the best revision, but then the report, replay and the sites' copies of the best weights would need a third case. Making the *result* the best changes none of them.
  It costs at most one step of `regression_limit` for each approval.
- A majority of the accepted deltas is not enough: at the default quorum, 30 liars are a majority of 50. An approval also needs two thirds of the quorum.

The vote also replaces the release of the best revision after eight reverts, which published regressions in pools without withheld episodes.

## Measurements

The method is that of [outer-rate.md](outer-rate.md): 960 real rounds (1,000 for seed 11), then 16 after the change. Each cell is the final 1-step ratio, and the share of the gain with fresh episodes.

| Seed | Change | Start | Fresh episodes | Stale, with the vote | Stale, without |
|---|---|---|---|---|---|
| 1 (tuning, 40 rounds old) | Backdrops | 0.743 | 0.514 | 0.519 (98%) | 0.519 (98%) |
| 1 | Rotation | 0.590 | 0.324 | 0.328 (99%) | 0.469 (46%) |
| 11 | Backdrops | 0.623 | 0.405 | 0.399 (103%) | 0.486 (63%) |
| 11 | Rotation | 0.570 | 0.270 | 0.273 (99%) | 0.495 (25%) |
| 12 | Backdrops | 0.634 | 0.386 | 0.391 (98%) | |
| 12 | Rotation | 0.531 | 0.258 | 0.265 (98%) | |
| 13 | Backdrops | 0.743 | 0.448 | 0.450 (99%) | |
| 13 | Rotation | 0.577 | 0.299 | 0.302 (99%) | |
| 14 (100 sites, 40 rounds old, 30 always vote no) | Rotation | 0.563 | 0.302 | 0.309 (98%) | |

- Two of eight sites that always voted no changed no final ratio of seeds 11 to 13, nor did two that always voted yes in seed 11.
- The first steps are slower than with fresh episodes, because each is still limited on the old ones. After 4 rounds of seed 11's rotation the share was 71%, and two of its rounds were skipped.
- No vote overruled the episodes in the 2,920 stationary rounds.
- The old scenes are forgotten. That is the sites' choice.

Not measured: the vote's cost at a site with real logs, and a coalition that lies and sends harmful deltas together.

## Inconclusive checks

With few withheld windows the standard error is wide, and the check published without saying so. It now records `is_inconclusive` if the increase plus two standard errors exceeds the limit, and
the status asks for more recordings. The model is no better for it: the expected failure of a small pool that overfits remains.
