# Some held-out episodes of release 0.3.0 are trained on after an upgrade

**ID:** `known 24` of 0.5.0. **Found by:** a model reading the journal and the manual.

**How it showed.** An episode that starts as another does and returns under another name is trained on. So is one of a data set that was renumbered and encoded again.

**Cause.** Release 0.3.0 stored only the name and a hash of the start. See [held-out-bag-parts-trained-on.md](held-out-bag-parts-trained-on.md) and [renumbered-copy-trained-after-upgrade.md](renumbered-copy-trained-after-upgrade.md).

**Open.** Not tried: call the unrecognized episodes ambiguous while stored held-out keys match nothing.

**Test.** `tests/logs/test_changed_logs.py::test_returning_episode_with_the_start_of_another_held_out_episode_stays_held_out` and `tests/logs/test_reencoded_copies.py::test_renumbered_copy_of_a_deleted_held_out_episode_is_not_trained_on_after_an_upgrade`, expected to fail.
