# A copy of a provisionally held-out episode went to the training side

**Found by:** a model that reviewed [the provisional hold-out](held-out-below-minimum.md), which caused it.

**How it showed.** A site below `min_transition_count` held out `demo_3`. After a copy of its logs with other pixels was added, as by another encoding, `demo_3` stayed held out and its copy was on the training side.

**Cause.** No key of a provisional episode was stored, so its actions identified no copy.

**Fix.** The held-out file lists the action keys of the provisional episodes. An episode that has one of them is assigned together with its original, unless training episodes have that key too.

**Test.** `tests/logs/test_site_logs.py::test_reencoded_copy_of_a_provisionally_held_out_episode_gets_its_side`

**Cost.** 24 bytes for each provisional episode. As before, copies with other pixels that are both new in one scan are assigned independently.
