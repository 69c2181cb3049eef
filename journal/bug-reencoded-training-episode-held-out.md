# A copy of a training episode was held out after it was encoded again

**Found by:** a model reviewing the fixes to the clients.

**How it showed.** A site trained on 7 episodes. After renamed copies with other pixels were added, it held out copies, and so measured its error on scenes that it had trained on. An original and its copy that arrived together could also get different sides.

**Cause.** The keys of the actions alone only ever assigned an episode to the held-out side, because runs of a script share their actions. Copies were grouped by a hash that includes pixels.

**Fix.** New episodes are grouped by their first and by their last actions too, and a group is held out whole. A group with the actions of a training episode, also of a deleted one, is not held out. Actions that four or more present episodes with different frames share are a script's, and join nothing.

The same mistake sent copies of held-out episodes to training in two cases, which are fixed too: at the first start after an upgrade from 0.3.0, and with discrete actions, which never have 48 distinct rows. First actions now identify an episode if they change 16 times.

**Failed fix.** Without the exception for scripts, the open case below passes, but a site with 30 runs of one script holds out 0 episodes instead of 3.

**Still open.** A copy of a scripted run that is renamed and encoded again has the run's actions and other pixel hashes, as every other run has, and can be held out. So can the fourth encoding of one episode, and a copy whose action values were rounded. A comparison of frames by similarity was not tried.

**Test.** `tests/logs/test_reencoded_copies.py`; `test_copy_of_a_scripted_training_episode_is_not_held_out` is an expected failure.

**Cost.** A site whose every script has exactly three runs holds out nothing below 30 episodes, because a group exceeds its share of 2.
