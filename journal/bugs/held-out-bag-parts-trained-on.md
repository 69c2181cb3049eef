# Held-out episodes were trained on after their recording was read differently

**Found by:** a model testing the fixes to the log readers.

**How it showed.** Release 0.3.0 held out two bags whole. After the upgrade each had three parts, the first with a frame rate that did not fit the step, and the site trained on the others. Episodes that end at rest also changed sides when a data set was renumbered and its videos were encoded again.

**Cause.** A new part of a bag took its side only from another part that was in use, and only at the upgrade. Without its pixels and its name, an episode was recognized only by a varied ending, and a training episode under a held-out name was held out.

**Fix.** If a bag is read in a new way, its new parts get the stored side of its first part. Varied first actions also recognize a held-out episode, and a name does not hold out actions that were only trained on. 0.3.0's key of an idle start decides until an episode has matched it, so an episode that is absent at the upgrade keeps its side. [Fixed later](held-out-after-upgrade-from-0-3.md): if a present episode has the same first frame and 16 actions, bit for bit, nothing that 0.3.0 stored tells the absent one, under another name, from a new one. Holding out all of those could leave a simulator's site without training data.

**Test.** `tests/logs/test_changed_logs.py::test_parts_of_a_held_out_bag_stay_held_out_without_its_first_part` and the tests around it.

**Cost.** One more key of 8 bytes for each episode, and another for each episode of 0.3.0.
