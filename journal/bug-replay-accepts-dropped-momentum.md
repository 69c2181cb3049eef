# Replay accepts a round that dropped its momentum or its gate history

**IDs:** model 17, cluster 26. **Found by:** a model listing what the journal and the manual admit. **Status:** open.

If a round's base is the best revision, a record without `previous_update`, or with only the penalties of the gate history, passes. An administrator's revert to the head gives the same record, and stored rounds must replay, so no check of format 3 can refuse it.

**Design for the next round format.** `RoundRecord` gets `revert`: the administrator's signed request, with the target and the generation of the settings. Replay allows the reset only with it, and only until a round publishes.

**Test, expected to fail.** `tests/administration/test_replay.py::test_round_that_drops_what_it_carries_over_without_a_revert_fails`
