# After a growth, nobody kept the best revision's own weights

**Found by:** a model testing format version 6, before its release.

**How it showed.** Revision 1 was the best and the head at `pool grow-model`, and the sites objected to the next three results. After a restore from an older backup, revision 4 was the best one. Without the growth it was still revision 1.

**Cause.** [Version 6 keeps the best revision through a growth](growth-releases-best-revision.md), but a round's record then names only a widening of its weights. A site copies the best weights when a record names them, and deleted its copy of the narrow head after one round.
The nodes' list of the blobs in use had the same gap, so they could delete or evict the weights that each opening widens. That was found by reading: in two runs with an unreachable archive, the node still had a copy.

**Fix.** If the narrow head is the best revision, a site copies `unconverted-weights.bin` to `best-weights.bin`. The nodes count the best revision's own weights as in use.

**Tests.** `test_site_keeps_a_best_revision_that_was_the_head_at_a_growth` in `tests/administration/test_command_sequences.py`, and `test_best_revisions_own_weights_are_in_use_beside_their_widening` in `tests/node/test_ledger_catalog.py`

**Cost.** One more file copy on 32 sites for each growth.
