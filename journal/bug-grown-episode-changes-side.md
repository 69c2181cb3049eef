# An episode changed sides after it grew and was renamed

**Partly open.** **Found by:** a model testing the clients, by reading; another reproduced it.

**How it showed.** A site indexed 20 recordings at 40 frames, or at 200 with an idle start. They grew to 300 frames and were renamed. Both held-out episodes became training episodes, and two training episodes were held out.

**Cause.** The content key covers up to 64, 256 or 1,024 frames, so it changes while a shorter episode grows. The key of the first frame and 16 actions was stored only together with the name.

**Fix.** That key is also stored alone. It decides for an episode that no other key recognizes, if it is on one side only. Distinct episodes can share a start, so it decides once, and not if four or more episodes of a scan share it.

**Test.** `tests/logs/test_changed_logs.py::test_episodes_keep_their_side_when_they_grow_and_are_renamed`

**Cost.** 8 bytes for each episode. New episodes with exactly the start of an earlier one can get its side, in one scan. An episode is still new if it had 16 frames or fewer, or if it grows and is renamed a second time.

**Still open.** While a middle file of a split bag is missing, the files before and after it are two episodes, which can get different sides. Once it arrives, the joined episode has the side of its start, and held-out frames are trained on. Either side is wrong for a part of it; a fix must keep the episode divided or leave it out. None was tried. `test_held_out_file_of_a_split_bag_is_not_trained_on_after_a_missing_file_arrives` is an expected failure.
