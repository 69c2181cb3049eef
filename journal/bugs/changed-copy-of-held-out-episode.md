# A changed copy of a held-out episode can be trained on

**ID:** `known 25` of 0.5.0. **Found by:** a model reading the journal and the manual.

**How it showed.** A copy whose actions and pixels both changed is trained on, so the site's scores are too good. In sampled logs, so is a copy without the original's start, and a named episode that no evaluation batch has had, once it is copied or moved out of a directory that its pattern still names.

**Cause.** Episodes are recognized by exact hashes, and sampled logs store only those of the episodes that were scored.

**Fix.** The keys of named episodes are stored, so their exact copies are recognized in every later batch. Each batch also compares its training episodes with the scored episodes: it searches their middle 64 actions at every offset and at the ratio of the frame rates, and then compares three frames of the common part at 16 by 16 pixels. One that is near in both is left out and named, [unless the site needs it](near-copies-take-site-below-minimum.md). Over two matches in the same rows, or over eight in all, are runs of a script, and stay.

Distances on the six real episodes, relative to the original's own variation:

| | Actions | Frames |
|---|---|---|
| Actions rounded to 2 decimals; frames at half the size in JPEG of quality 50 | 0.04 to 0.08 | 0.04 to 0.05 |
| **Limit** | **0.15** | **0.25** |
| The nearest two distinct episodes | 1.14 | 0.96 |

The first fix compared only equal lengths, since a search seemed to need every action of the batch. It needs only those of the held-out tenth. With the changes above, it found all 30 copies of the real episodes (whole, without 37 frames, the first 120, the last 100, every second frame), and paired none of the 150 others. With JPEG at 64 by 48 pixels, it found 20.

**Still open.** A copy whose middle 64 rows are not in the original's middle 4,096 (256 of a bag), one that was interpolated to another rate, and one of three or more copies of the same rows.

**Test.** In `tests/logs/test_sampled_changes.py`: `test_copy_of_a_held_out_episode_with_other_actions_and_pixels_is_not_trained_on`, `test_changed_copy_of_a_part_of_a_held_out_episode_is_not_trained_on` and `test_changed_copy_at_any_offset_is_not_trained_on`. `test_changed_copy_whose_middle_is_new_is_not_trained_on` is expected to fail.

**Cost.** One more cached read of 64 rows for each episode of a batch, and of up to 4,096 for each held-out one. Searching 100 originals for 920 candidates takes 0.3 s of CPU time at 280 rows, and 6.3 s at 4,096 (26 columns, one run).
