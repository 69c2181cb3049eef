# A restore during the first grown round went back to the weights of the backup

**Found by:** a model testing the operator's tools (`operator 5` of 0.5.0).

**How it showed.** The sites had adopted revision 13, but "Round 15 starts from the weights of revision 0".

**Cause.** Each site replaced both of its copies by the widened weights, which belong to no revision. A recovery asks only for a revision's weights.

**Fix.** A site copies the head's weights before it downloads converted ones, supplies that copy, and deletes it when a round opens on a grown revision. Converted weights no longer replace its copy of the best ones.
Accepting the widened weights as a base would also help sites of 0.5.0, but replay could not recompute them without the lost revision. So at least one answering site must run this release.

**Test.** `tests/administration/test_command_sequences.py::test_restore_during_the_first_grown_round_keeps_the_heads_weights`

**Cost.** One copy of the smaller model on each site for one round. `max_disk_gb` does not count it.
