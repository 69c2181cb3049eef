# Sites kept deltas that the nodes had lost, and never returned them

**Found by:** a model testing the core, on three real nodes of which two returned from snapshots.

| How it showed | Cause | Fix |
|---|---|---|
| One node died, and another three rounds later. All sites ran and had the files, but 48 blobs stayed lost. | A site's search ended at two intact rounds, on the guess that old disks lack only the newest. But rounds that are written while a node is down have full copies, so the current disk had those, and one shard of the earlier ones. | The search covers every kept round. |
| A delta that was refused in the round that was open at the recovery stayed lost. | Only a report names the lost blobs, and the site had stored the epoch as checked before that round ended. | The site waits for the end of its newest kept round, and asks again. |
| A site that was offline during a restore returned 50 rounds later, and deleted 15 rounds' deltas before it had uploaded them. A model testing the operator's tools found this. | Its first training removed the rounds that were 128 older than the pool's. | Age removes a round only from a site that keeps 128, and not during a search. The disk limits still apply. |

**Tests.** `test_no_round_is_removed_for_its_age_during_the_search`, `test_lost_rounds_behind_intact_ones_are_returned` and the next in `tests/site/test_kept_rounds.py`.

**Cost.** After each recovery, so also after a restart of all nodes, a site sends up to 128 requests instead of 3. The delay between intact rounds grows to 5 s, so 400 sites send about 80 a second for 10 minutes, by calculation.
A loss behind 100 intact rounds is found after 8 minutes. Each site also holds one more long poll until that open round ends.

**Limit.** A search that keeps failing never ends, so only the disk limits remove rounds. With one unreadable report on a single node, a site kept all 150 rounds and went on training. A cap on the count was not tried: it would delete unreturned deltas in a pool of short rounds.
