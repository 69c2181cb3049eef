# One missing copy lost every later round in a restore

**Found by:** a model testing [the round copies](restore-loses-ended-rounds.md), with real nodes and site daemons.

**How it showed.** A recovery uses no copy after a gap, and three ordinary events left one at every site. The sites held the later rounds, and the restore still gave them up.

| Event after the backup | Cause | Fix |
|---|---|---|
| Five rounds ended while no site ran. Rounds 4 to 15 were lost. | A site fetched at most four copies at a round's end, and never went back. | The limit counts only updates, so a site fetches up to 128 skipped rounds. |
| A discontinuity after round 9. Rounds 9 to 13 were lost. | The nodes refuse an earlier era's copy of the discontinuity's own round, since that round may have been open. The sites kept that copy. | A site deletes it, and fetches one of the new era at the next round's end. The node's cache of copies includes the era. |
| An earlier recovery lost the round that was closing. Found by reading. | A placeholder had no copy. | It has one, unless its round published a revision, whose weights no copy could rebuild. |

At a gap, each site also waited twice for the other sites' copies, since the weights that it supplied changed `needs`. `pool reconcile` then failed after its 60 s, and named running sites as missing. A site now waits once.

The first fix of the discontinuity failed its test: a site without any copy fetched only one update, and it had just deleted its only copy. That limit now applies only to a site that keeps no earlier round, whose disk has no room for more.

**Cost.** One more request at a round's end for a replica that keeps no earlier round.

**Tests.** In `tests/node/cluster/test_round_copies.py`, the two tests with `no_gap` and `test_backup_from_before_a_discontinuity_gets_the_later_rounds`. `tests/site/test_kept_rounds.py::test_changed_needs_do_not_repeat_the_wait`.
