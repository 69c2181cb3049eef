# Copies of episodes counted toward the training side's minimum

**Found by:** a model reviewing the fixes to the clients.

**How it showed.** A site had 14 distinct episodes with 2,744 transitions, 686 copies of one of them, and `min_transition_count = 2000`. It declined every round with `they supply 196 distinct transitions`.

**Cause.** The site held out the 13 other episodes. The check for 1.1 times the minimum counted each copy's transitions, while a round counts equal transitions once.

**Fix.** That check counts each group of copies once. Whether the sides are provisional still depends on the total, because an undercount there would let a site train while its held-out episodes can change.

**Still open.** Copies that an earlier scan assigned each still count: the file of sides does not map an episode to its content, and reading all episodes at each rescan was not tried. Such a site can hold out new episodes that it needs, up to a tenth of all its episodes. Deleting the copies before adding recordings avoids it.

**Test.** `tests/logs/test_duplicate_logs.py::test_copies_do_not_count_toward_the_minimum_of_the_training_side`; its case with earlier copies is an expected failure.

**Cost.** None.
