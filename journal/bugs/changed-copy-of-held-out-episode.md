# A changed copy of a held-out episode can be trained on

**ID:** `known 25` of 0.5.0. **Found by:** a model reading the journal and the manual.

**How it showed.** A copy whose actions and pixels both changed is trained on, so the site's scores are too good. In sampled logs, so is a copy without the original's start, and a named episode that no evaluation batch has had, once it is copied or moved out of a directory that its pattern still names.

**Cause.** Episodes are recognized by exact hashes, and sampled logs store only those of the episodes that were scored.

**Fix.** The keys of named episodes are stored, so their exact copies are recognized in every later batch. Each batch also compares its training episodes with the scored episodes of equal length: first the middle 64 actions, then three frames at 16 by 16 pixels. One that is near in both is left out and named, [unless the site needs it](near-copies-take-site-below-minimum.md). Over two matches are runs of a script, and stay. Nothing is stored, because only the evaluation batch is scored.

Distances on the six real episodes, relative to the original's own variation:

| | Actions | Frames |
|---|---|---|
| Actions rounded to 2 decimals; frames at half the size in JPEG of quality 50 | 0.04 to 0.08 | 0.04 to 0.05 |
| **Limit** | **0.15** | **0.25** |
| The nearest two distinct episodes | 1.14 | 0.96 |

**Still open.** A changed copy that was also cut or resampled, one of three or more copies, and in sampled logs an exact copy without the original's start. Those need a search over all offsets, which reads every action of the batch.

**Test.** In `tests/logs/test_sampled_changes.py`: `test_copy_of_a_held_out_episode_with_other_actions_and_pixels_is_not_trained_on` and the one after it. `test_changed_copy_of_a_part_of_a_held_out_episode_is_not_trained_on` is expected to fail.

**Cost.** One more cached read of 64 rows for each episode that has a held-out one's length.
