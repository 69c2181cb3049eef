# A changed copy of a held-out episode can be trained on

**ID:** `known 25` of 0.5.0. **Found by:** a model reading the journal and the manual.

**How it showed.** A copy whose actions and pixels both changed is trained on, so the site's scores are too good. In sampled logs, so is a copy without the original's start, and a named episode that no evaluation batch has had, once it is copied or moved out of a directory that its pattern still names.

**Cause.** Episodes are recognized by exact hashes, and sampled logs store only those of the episodes that were scored.

**Open.** The keys of named episodes are now stored, so their copies are recognized in every later batch. A changed copy needs a search by similarity, which was not tried.

**Test.** `tests/logs/test_sampled_changes.py::test_copy_of_a_held_out_episode_with_other_actions_and_pixels_is_not_trained_on`, expected to fail.
