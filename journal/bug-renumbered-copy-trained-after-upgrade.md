# A renumbered copy of a held-out episode was trained on after an upgrade

**Partly open.** **Found by:** a model testing the fix for [copies that were encoded again](bug-reencoded-training-episode-held-out.md).

**How it showed.** Release 0.3.0 held out 2 of 19 episodes of real video. Before the first start of this release, the data set was moved to another directory of the logs, and a copy with other episode numbers and re-encoded video took its name. `site evaluate` assigned both copies of the held-out episodes to training.

**Cause.** The file of 0.3.0 has no keys of the actions alone. Episodes were compared with each other's actions only after their names had decided.

**Fix.** They are also compared before, except for runs of a script. All 4 episodes are now held out.

**Still open.** The copies of training episodes that get a held-out name are held out too, so the site evaluates on 2 scenes that it trains on. Such a copy has the keys of a held-out run of the same script that was encoded again in place, and assigning it to training was not tried. If the originals are gone at the first start, only the names are known, and they decide.

**Test.** `tests/logs/test_reencoded_copies.py::test_copy_of_a_held_out_episode_under_a_training_name_is_held_out_after_an_upgrade`; the test after it is an expected failure.

**Cost.** At the upgrade, a re-encoded training run of a script with at most three runs is held out if only held-out runs of it are recognized.
