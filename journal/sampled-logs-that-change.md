# Sampled logs whose files change

## The problem

Testers of 0.5.0 found nine bugs in the [batches](lazy-indexing.md) of large logs, and none needed more than a rename, a deletion or a restart. They have three causes:

| Cause | Bugs |
|---|---|
| A stored or buffered value was not tied to the files that it came from: the listing, the latest batch, the buffer's clips, the unit ambiguity | `site 1`, `4`, `7`, `8`, `9` |
| `held_out` was applied to names in each scan, and only to those that the listing shows | `site 2`, `follow-up 7` |
| A batch was sized by listed entries, not by the episodes that they gave | `site 3`, `5`, `11` |

## Named episodes

| Option | Verdict |
|---|---|
| Store them on the held-out side | No. A stored side never changes, but `site apply` can change `held_out`. |
| **Store their content keys under the pattern's hash** | Chosen. Adding a pattern keeps the others' episodes, and removing one releases its own. |
| Read every named episode | No. A tenth of a million episodes takes 50 minutes at 30 ms each. |
| Recognize unread files by the listing's size and time | No. ALOHA files have equal sizes, the listing has whole seconds, and a rename in a store changes the time. |
| **Refuse once a pattern that was only sampled names nothing** | Chosen for those. A rename and a deletion look alike, and only the operator knows. |

A pattern of up to 256 small recordings has keys for all of them. The refusal needs the new listing to be checked before any refill draws from it, so a rescan now lists into a copy of the catalog.
What remains: an episode that no evaluation batch has had, and that moves out of a directory that still matches, is trained on. It has never been scored, so no score is affected.

## The size of a batch

A hash holds out a tenth, so a batch of n episodes has no held-out one with probability 0.9ⁿ: 43% for 8, 3.4% for 32 and 0.12% for 64.
Growing until both sides are present would index about 10 bags instead of 64. But the first sampled batch fixes the hash rule for good, and under it 23% of the sites with 14 bags would never hold one out. So the minimum is 64, checked before any side is assigned.

## Slow episodes in another unit (`known 23`, partly open)

| Option | Verdict |
|---|---|
| Require `action_scale` for all sampled logs | It closes the gap only by the operator's word, refuses every plain `site join` of large logs, and stops every such site of 0.5.0 at its upgrade. Every operator would then pass `'*=1'`, which also turns off the ambiguity that a fast episode shows today. |
| Read all action columns in the background | Not built. It takes hours for a million episodes, and the site either trains meanwhile, as now, or has no first receipt for that long. |
| Leave out episodes that could be slow motion in degrees | Every episode in radians could be. |
| Leave out episodes outside the pool's ranges until a complete scan ends | Not built. Correct episodes are outside them too (below), so a site would lose them for hours after each addition. |
| **Check the episodes listed near those outliers** | Chosen. A unit belongs to a recorder, whose episodes are adjacent. It needs no setting, no stored state and no background task, and refuses only logs that a complete check refuses. |

The offsets are the powers of 2 up to 2,048, in both directions: the nearest episodes most surely have the same recorder, and farther ones another task and speed.
On the six real episodes, against pools of 1, 3 and 5 of the others, 97%, 50% and 33% of the correct episodes were outliers, by at most 1.6 widths. We had guessed that few would be. Their motion around zero, at 0.2% to 4% of its size and in degrees, was outside by at least 3.6 widths in all 374 cases that the threshold of 3 passes. So the farthest outliers are checked, not a random choice.

## Wrong guesses

- Storing a batch only until it has matched was expected to end the frozen buffer. The property test then found 11 of 93 episodes in all of 12 restarted rounds, and 50 in none: once every clip is cached, no refill changed which were the newest.
- Removing a changed file's clips at once looked simpler than waiting for the rescan. A renamed directory would then empty the buffer and cost a round, so that happens only while a store holds the rescan up.

## The checks after the last fixes

`tests/site/test_log_histories.py` runs random histories under a daemon, requires a receipt in every round, and reads the episodes from the traces. On 0.5.0, its history with named episodes trains on held-out ones.

The six real episodes give the same 1,529 transitions as with 0.5.0, by a hash of their features.

| `python -m benchmarks.sites.large_logs LOGS`, a million episodes | 0.5.0 | Now |
|---|---|---|
| `site join` | 11 s | 16 s |
| First receipt | 152 s | 205 s |

These are single runs on three cores of an overloaded machine, whose load average fell from about 160 during the second column's run to about 90 after the first's. So we also compared CPU times, side by side, on 3,000 episodes:

| CPU time, s | 0.5.0 | Now | With one sort in place of a quantile for each column |
|---|---|---|---|
| Opening a batch | 20.1 to 23.9 (five runs) | 25.7, 26.7, 29.2 | 24.4, 25.0 |
| Decoding 8,000 transitions | 16.5 to 17.9 | 15.9, 18.6, 18.7 | 17.4, 17.8 |

The search for changed copies reads each episode's actions once more. A first receipt needs two batches and 128,000 transitions, which gives about 5% more CPU time than with 0.5.0.

## A million episodes on an idle machine

The goal was a join in under a minute, and a first receipt as fast as on 0.5.0. **The join meets it, and the first receipt misses it by 14 s, or 12%, by the medians.**

`taskset -c 0-3 python -m benchmarks.sites.large_logs LOGS --episodes 1000000`, with the six real episodes as `LOGS`. The releases alternated, 0.5.0 first, without a warm-up. The node shared the site's four virtual CPUs (AMD family 25, AVX2) of an otherwise idle machine. These are all the runs, in order.

| | 0.5.0 | 0.6.0 (73659cb0) |
|---|---|---|
| `site join`, s | 11.2, 10.1, 9.5 | 13.5, 15.4, 13.1 |
| First receipt, s | 119, 125, 119 | 137, 130, 133 |
| Of which from `connecting` to `logs matched` in the site's log | 11, 11, 12 | At least 13, at least 13, 16 |
| Peak RSS, MB | 697, 695, 700 | 707, 721, 716 |
| Receipt after a kill, s | 27, 21, 28 | 9, 15, 13 |
| Its peak RSS, MB | 616, 609, 612 | 681, 637, 626 |
| CPU time of the whole command, with the pool's creation, s | 537, 556, 536 | 579, 563, 567 |

The CPU time rose by 5.6%, as estimated above, but the wait rose by twice that share. The join and the first batch's matching are each about 4 s slower, which fits the second reading of the actions.
Only the start of each log was kept, and it ended before `logs matched` in two runs. So about 10 s of the 14 are not attributed to a phase.

The receipt after a kill is no gain. The two receipts add up to 145 to 147 s in all six runs, so the second probably waits for the same round to open.

The manual had 105 s for a million episodes from one earlier run, and 14 s, 106 to 154 s and 708 MB for 1,000 episodes from three. Both predate these fixes, and 1,000 episodes were not timed again.
