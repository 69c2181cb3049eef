# A re-encoded or shortened held-out episode was trained on

**IDs:** model 24. **Found by:** a model listing what the journal and the manual admit.

**How it showed.** An episode that was renamed and encoded again, or cut at its start, counted as new.

**Cause.** Its only content key covered the first frame and actions.

**Fix.** A further key covers the last 16 actions, if they all differ. It only ever assigns the held-out side, and not if a training episode has it too, since scripted episodes share their actions.

The rest of the entry is no bug. What a site trained on under 0.2.0 cannot be undone. With too few episodes, `evaluate` says that it scores training data. An episode that is changed at both ends is other data to any hash.

**Test.** `tests/logs/test_site_logs.py::test_renamed_and_edited_episode_stays_held_out`

**Cost.** One more read for each new episode. Episodes that 0.3.0 assigned have no such key.
