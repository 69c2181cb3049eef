# A copy of a training episode was held out after it was encoded again

**Found by:** a model reviewing the fixes to the clients.

**How it showed.** A site trained on 7 episodes. After renamed copies with other pixels were added, it held out copies, and so measured its error on scenes that it had trained on. An original and its copy that arrived together could also get different sides.

**Cause.** The keys of the actions alone only ever assigned an episode to the held-out side, because runs of a script share their actions. Copies were grouped by a hash that includes pixels.

**Fix.** New episodes are grouped by their first and by their last actions too, and a group is held out whole. A group with the actions of a training episode, also of a deleted one, is not held out. Actions that four or more present episodes with different frames share are a script's, and join nothing.

The same mistake sent copies of held-out episodes to training in two cases, which are fixed too: at the first start after an upgrade from 0.3.0, and with discrete actions, which never have 48 distinct rows. First actions now identify an episode if they change 16 times.

The keys of the actions alone hash them as float32, so a copy that was converted from float64 is recognized too.

**Failed fixes.** Without the exception for scripts, the open case below passes, but a site with 30 runs of one script holds out 0 episodes instead of 3. For coarser rounding, three tolerant keys of 64 actions were tried on 6 real G1 episodes: the signs of the differences, and the values on grids of 0.1 and 0.01. Each matched 0 of 6 copies, both in float16 and with three decimals.

**Still open.** A copy of a scripted run that is renamed and encoded again has the run's actions and other pixel hashes, as every other run has, and can get the other side, from either side. So can the fourth encoding of one episode, and a copy whose action values were rounded below float32. A comparison of frames by similarity was not tried.

**Test.** `tests/logs/test_reencoded_copies.py`; `test_copy_of_a_scripted_training_episode_is_not_held_out`, `test_copy_of_a_scripted_held_out_episode_is_not_trained_on` and the float16 cases of `test_copies_with_rounded_actions_get_the_side_of_their_original` are expected failures.

**Cost.** A site whose every script has exactly three runs holds out nothing below 30 episodes, because a group exceeds its share of 2.
