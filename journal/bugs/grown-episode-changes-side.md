# An episode changed sides after it grew and was renamed

**Found by:** a model testing the clients, by reading; another reproduced it.

**How it showed.** A site indexed 20 recordings at 40 frames, or at 200 with an idle start. They grew to 300 frames and were renamed. Both held-out episodes became training episodes, and two training episodes were held out.

**Cause.** The content key covers up to 64, 256 or 1,024 frames, so it changes while a shorter episode grows. The key of the first frame and 16 actions was stored only together with the name.

**Fix.** That key is also stored alone. It decides for an episode that no other key recognizes, if it is on one side only. Distinct episodes can share a start, so it decides once, and not if four or more episodes of a scan share it.

That left an episode new if it had 16 frames or fewer, or if it grew and was renamed a second time. So the frame count of each episode whose content key covers all of it is stored, with a hash of its first frame and its actions. An episode that continues one has its content key computed at that length, which gives the side. Each stored length decides once, with the same limit of three.

**Tests.** In `tests/logs/test_changed_logs.py`, `test_episodes_keep_their_side_when_they_grow_and_are_renamed` and the two after it.

**Cost.** 8 to 24 bytes for each episode. New episodes with exactly the start of an earlier one can get its side, in one scan.

The same reading found that [joined parts of a bag changed sides](joined-bag-changes-side.md).
