# A restore loses a round that has only just ended (open)

**ID:** `fourth operator 1` and `fourth core 4`.

**Found by:** a model testing the operator's tools, on real processes. One testing the core saw it too, in 2 of 9 random rollbacks.

**How it shows.** All disks are lost just after a round's end. The restore keeps the revision, but its round reads `round_lost`, `replay` needs `--allow-lost-rounds`, and the open round after it is lost too. A loss 5 s later costs nothing.

**Cause.** A recovery keeps a revision once any witness has stored its entry. The report and the update leave the nodes only afterward, in the [round copy](restore-loses-ended-rounds.md). So the window lasts from the first stored entry to the first stored copy.

**What was done.** A replica downloaded the update twice, first for its weights and then for the copy. It now uses the first download, which takes one of the two out of the window, and saves 32 downloads in each round.
It holds the update in memory a little earlier than before. This was counted, and not timed with `full`.

**The attempt that failed.** I also started the copy as soon as the site had the weights, before the late audit and the check of the report ([the patch](../../experiments/early_round_copy.patch), which includes the change above).
These are medians of 8 rounds, in three alternating runs: the tests' smallest model, three nodes, and four sites in one process on three cores.

| From the first stored entry until | Before, ms | With the patch, ms |
|---|---|---|
| The first copy is stored | 177, 195, 143 | 168, 152, 142 |
| The last site holds the revision | 81, 80, 71 | 102, 120, 101 |

It delays the round's close by more than it shortens the window, and closes nothing. These were only reasoned:

| Option | Why it was not built |
|---|---|
| A replica saves its head only after the copy | The report's script would pass, since it aims at that head. But the log has the revision either way, so exactly the same rounds would be lost. |
| Finality waits for a replica's copy | A recovery cannot tell that the entry was not final, and keeps it. |
| A replica stores the entry only after the copy | Any administrator, site of 0.5.0 or site beyond the 32 replicas still stores it at once. |
| The nodes withhold the entry until a replica confirms its copy | This would close it. It needs a new exchange, heads that end before the log does, and a timeout for absent replicas, and every site's download would start only after a replica's had ended. There was no time left to test that. |

**Test.** In `tests/node/cluster/test_round_copies.py`, `test_restore_keeps_a_round_that_became_final_just_before_the_loss` is the strict expected failure. `test_copy_needs_no_second_download_of_the_update` covers the change.
