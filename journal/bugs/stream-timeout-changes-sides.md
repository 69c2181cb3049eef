# Held-out frames were trained on after a growing bag's action topic became a stream

**Found by:** a model testing the clients.

**How it showed.** New files gave a topic that was published on change a timeout, which split the bag's old files into many episodes. 1,080 held-out frames became training frames.

**Cause.** An [anchor](joined-bag-changes-side.md) was one frame of each file, so it recognized only the part that had that frame.

**Fix.** An anchor stores the range of log times that its episode has in the file. Each episode with a frame in that range matches, if the anchor's frame, which need not be in any episode, has the stored pixels.
The key omits the action, whose columns can change as the bag grows. Parts of one bag count as one match, and an anchor is kept until an episode spans its range. No frame of the case changes sides now.

**Tests.** In `tests/logs/test_changed_logs.py`, `test_frames_keep_their_side_when_new_files_turn_the_action_topic_into_a_stream` and the one after it.

**Cost.** 16 more bytes for each anchor, and each new part decodes its anchor's frame.
