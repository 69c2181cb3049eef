# A renumbered copy of a held-out episode was trained on after an upgrade

**Found by:** a model testing the fix for [copies that were encoded again](reencoded-training-episode-held-out.md).

**How it showed.** Release 0.3.0 held out 2 of 19 episodes of real video. Before the first start of this release, the data set was moved to another directory of the logs, and a copy with other episode numbers and re-encoded video took its name. `site evaluate` assigned both copies of the held-out episodes to training.

**Cause.** The file of 0.3.0 has no keys of the actions alone. Episodes were compared with each other's actions only after their names had decided.

**First fix.** They were also compared before, except for runs of a script, and all 4 episodes were held out. But a training run that shares its actions with a held-out run, and was encoded again in place, has the same keys as such a copy, and was held out too. So were the copies of training episodes under a held-out name.

**Fix.** At the upgrade, an unrecognized episode with the name of one side and the actions of the other is on neither side, and is counted in the site's log. Its content key is stored, so it stays there.

**[Fixed later](held-out-after-upgrade-from-0-3.md).** If the originals are gone at the first start, only the names are known, and they decided. We thought that no fix was possible: each content key of 0.3.0 covers pixels, so its file matches these logs exactly as it matches logs that were encoded again without renumbering.

**Tests.** In `tests/logs/test_reencoded_copies.py`, `test_copy_of_a_held_out_episode_under_a_training_name_is_not_trained_on_after_an_upgrade` and the two after it. The first required that copy to be held out; it now names both sides exactly.

**Cost.** Such episodes are used for nothing: about two for each held-out episode of a renumbered data set.
