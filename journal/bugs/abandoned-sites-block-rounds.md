# After `reconcile --abandon-sites`, no round opened again

**Found by:** a model testing the operator's tools (`operator 1` of 0.5.0).

**How it showed.** The administrator's log was about 25 rounds later than the backup. No round opened, whatever the number of `pool adopt` runs. A paused pool was no longer paused, and `reconcile` said that no round was lost.

**Cause.** The log's snapshot had dropped the headers that link it to the backup. The recovery kept the backup's chain *and its round number*, but installed the log's anchor, carryover claim, pause and reinstatements, which all name later rounds. The abandoned claim outranked the root's.

**Fix.** Round numbers no longer go back: the abandoned rounds become lost rounds, so every logged number keeps its meaning. Clamping each record instead would have missed the next one to be added. An adoption clears the stored claim, which also frees a pool that 0.5.0 left in this state.
`reconcile` names the abandoned revisions, and with several regions asks for `pool adopt`. It does not adopt by itself, since that signs one node's word unseen.

**Test.** `tests/administration/test_command_sequences.py::test_rounds_open_after_a_discontinuity_that_abandons_logged_revisions`
The copy `benchmarks/cases/restores/abandon_sites_blocks_rounds.py` adds `--no-other-disks`, without which [the silence period](../silence-period.md) refuses the discontinuity.

**Cost.** One placeholder report for each abandoned round.
