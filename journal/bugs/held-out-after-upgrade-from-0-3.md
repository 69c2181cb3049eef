# Some held-out episodes of release 0.3.0 were trained on after an upgrade

**ID:** `known 24` of 0.5.0. **Found by:** a model reading the journal and the manual.

**How it showed.** An episode that starts as another does and returns under another name is trained on. So is one of a data set that was renumbered and encoded again.

**Cause.** Release 0.3.0 stored only the name and a hash of the start. See [held-out-bag-parts-trained-on.md](held-out-bag-parts-trained-on.md) and [renumbered-copy-trained-after-upgrade.md](renumbered-copy-trained-after-upgrade.md).

**Fix.** The site cannot identify these episodes, but it can tell when it would guess. They are then on neither side until the operator accepts an assumption:

| Evidence | Left out | Assumption |
|---|---|---|
| Names of both sides have unknown content, in files that are newer than the stored sides | Every such episode with a stored name | `episodes_keep_their_names` |
| An unknown episode has a start that 0.3.0 stored only as held out, and that another episode has matched | That episode | `equal_starts_are_new` |

The plan was to ask whenever a stored held-out key matches nothing. But that also holds after old logs were deleted, and for unchanged files that this release reads differently, so ordinary sites would have stopped. A copy under a wholly new name is still [a changed copy](changed-copy-of-held-out-episode.md).

**Test.** `tests/logs/test_changed_logs.py::test_returning_episode_with_the_start_of_another_held_out_episode_is_not_trained_on`, and `tests/logs/test_reencoded_copies.py::test_renumbered_copy_of_a_deleted_held_out_episode_is_not_trained_on_after_an_upgrade` with the two after it. As an expected failure, the first required the episode to be held out, which would hold out new episodes with that start too: both have the same stored evidence. It now also requires that the episode is on neither side, and held out once `held_out` names it.

**Cost.** A site that encoded its logs again in place, between its last run of 0.3.0 and the upgrade, needs the first assumption once.
